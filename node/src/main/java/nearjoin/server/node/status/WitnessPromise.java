package nearjoin.server.node.status;

import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.WitnessChoice;

/**
 * Which losses the cluster's witnesses are sure to notice.
 *
 * @param needed how many other nodes hold a write's position before it is acknowledged
 */
public record WitnessPromise(int needed, String promise) {
  static WitnessPromise of(Roster roster, boolean hasLeader) {
    if (roster.version() == 0 && !hasLeader) {
      // The founding file has no cluster version, so nothing speaks of an upgrade.
      return new WitnessPromise(0, "No write is acknowledged until the voters have a leader.");
    } else if (roster.clusterVersion() < Release.THIRD_VERSION) {
      return new WitnessPromise(
          0, "Until every node is upgraded, the voters log each write before it is acknowledged.");
    }
    int needed = WitnessChoice.of(roster).needed();
    return new WitnessPromise(
        needed, promiseOf(needed) + whyNotMore(needed, roster) + suspensions(roster));
  }

  private static String promiseOf(int needed) {
    return switch (needed) {
      case 0 ->
          "No other node witnesses a write. If both of an office's disks go back, its latest writes can be lost unseen.";
      case 1 ->
          "One other node witnesses each write, which can be lost unseen if that node and the office both go back.";
      default ->
          "%d other nodes witness each write, which can be lost unseen only if they and the office all go back."
              .formatted(needed);
    };
  }

  private static String suspensions(Roster roster) {
    return roster.suspended().isEmpty()
        ? ""
        : " After a long silence, others witness in place of %s."
            .formatted(String.join(", ", roster.suspended()));
  }

  private static String whyNotMore(int needed, Roster roster) {
    Integer setting = roster.witnesses();
    if (setting != null) {
      return needed < setting ? " There are too few members for the setting." : "";
    }
    return needed < WitnessChoice.USUALLY_NEEDED
        ? " With four members and three voters, there would be two witnesses."
        : "";
  }
}
