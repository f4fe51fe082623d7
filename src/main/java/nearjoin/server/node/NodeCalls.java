package nearjoin.server.node;

import java.util.List;
import nearjoin.cluster.coordinator.Progress;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.Settings;
import nearjoin.records.store.Position;
import nearjoin.records.store.Version;
import org.jspecify.annotations.Nullable;

/** The control messages that no run depends on. */
final class NodeCalls {
  private static final String CLIENTS = "client-requests";
  private static final String MEMBERS = "members";

  // Answered by every office.
  static final Call<Nothing, Health> HEALTH = new Call<>(30, "status", Nothing.class, Health.class);
  static final Call<Long, RosterNews> NEWER_ROSTER =
      new Call<>(31, MEMBERS, Long.class, RosterNews.class);
  static final Call<VersionName, Version> VERSION =
      new Call<>(32, "review", VersionName.class, Version.class);
  static final Call<Position, Position> GIVE_UP_ON =
      new Call<>(33, MEMBERS, Position.class, Position.class);

  // Answered by any voter.
  static final Call<Long, CheckIn> CHECK_IN = new Call<>(40, MEMBERS, Long.class, CheckIn.class);
  static final Call<Start, RunReport> START = new Call<>(41, CLIENTS, Start.class, RunReport.class);
  static final Call<Watch, RunView> WATCH = new Call<>(42, CLIENTS, Watch.class, RunView.class);
  static final Call<Long, RunReport> CANCEL = new Call<>(43, CLIENTS, Long.class, RunReport.class);
  static final Call<Integer, Reports> RUNS = new Call<>(44, CLIENTS, Integer.class, Reports.class);
  static final Call<Nothing, Reports> LATEST =
      new Call<>(45, CLIENTS, Nothing.class, Reports.class);
  static final Call<Nothing, Settings> SETTINGS =
      new Call<>(46, CLIENTS, Nothing.class, Settings.class);

  // Answered by the leader, to other voters.
  static final Call<Nothing, Overview> OVERVIEW =
      new Call<>(50, "status", Nothing.class, Overview.class);
  static final Call<Replacement, Nothing> REPLACE_VOTER =
      new Call<>(51, MEMBERS, Replacement.class, Nothing.class);

  private NodeCalls() {}

  /**
   * How a node is.
   *
   * @param sentInRun what it has sent since {@code run} began
   * @param overview from voters only
   */
  record Health(
      Position position,
      @Nullable String problem,
      long run,
      long sentInRun,
      @Nullable Overview overview) {}

  /** The runs as one voter sees them, unconfirmed. */
  record Overview(
      boolean leads,
      long applied,
      @Nullable RunReport latestComplete,
      @Nullable RunReport newestRun,
      @Nullable Progress progress,
      List<String> owners) {}

  /** Holds a roster only if it is newer than the asker's. */
  record RosterNews(@Nullable Roster roster) {}

  record VersionName(int incarnation, long sequence) {}

  /** What the run log, confirmed by a quorum, says of the office that asks. */
  record CheckIn(boolean member, @Nullable Position logged, RosterNews news) {}

  record Start(String key, @Nullable Long deadlineMillis) {}

  record Watch(long run, long waitMillis) {}

  record Reports(List<RunReport> reports) {}

  record Replacement(String leaving, String joining) {}
}
