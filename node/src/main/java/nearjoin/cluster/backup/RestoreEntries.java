package nearjoin.cluster.backup;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * The entries that restore a backup. Logging its state keeps the new log's voters and the members
 * that the backup does not know, and takes all other members from the backup. Where that would be
 * wrong, ordinary entries put it right, so that voters of every release apply them alike.
 *
 * @param now the new log's roster
 * @param foundedFrom see {@link nearjoin.cluster.log.LogState#foundedFrom}
 */
record RestoreEntries(
    Roster now, long foundedFrom, Collection<String> founders, SavedState saved, long atMillis) {
  /**
   * @param foreign whether the backup is another cluster's, and so is given this one's members
   */
  List<Entry> inOrder(boolean foreign) {
    Roster then = saved.state().roster();
    requireSameHubs(then);
    List<Entry> entries = new ArrayList<>();
    if (!foreign && foundedFrom <= then.version()) {
      entries.addAll(changesSinceFounding(then));
    }
    byte[] snapshot = foreign ? saved.movedInto(now) : saved.snapshot();
    entries.addAll(Entry.Restore.partsOf(saved.digest(), snapshot, atMillis));
    return entries;
  }

  /** A hub in an office's place would take that office's records out of the runs unseen. */
  private void requireSameHubs(Roster then) {
    for (Member member : now.members().values()) {
      String name = member.office();
      if (then.hasMember(name) && then.hasHub(name) != member.hub()) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT,
            "%s is %s here, but not in the backup. Mend the founding file. Nothing was changed."
                .formatted(name, member.hub() ? "a hub" : "an office"));
      }
    }
    if (!now.hubs().isEmpty()) {
      saved.state().settings().protocol().requireHubsAllowed();
    }
  }

  /** The new log has begun from the founding file, which is older than the backup. */
  private List<Entry> changesSinceFounding(Roster then) {
    List<Entry> entries = new ArrayList<>();
    for (Member member : now.members().values()) {
      String office = member.office();
      if (member.voter() && then.hasMember(office)) {
        boolean fit = then.member(office).ownerFit();
        entries.add(
            new Entry.PutMember(
                new Member(
                    office,
                    member.address(),
                    member.api(),
                    true,
                    fit,
                    member.hub(),
                    member.site())));
      } else if (!member.voter()
          && !then.hasMember(office)
          && founders.contains(office)
          && now.clusterVersion() < Release.FOURTH_VERSION) {
        // Later, the backup's lineage tells a retired founder from a member that has joined since.
        entries.add(new Entry.Retire(office, atMillis));
      }
    }
    return entries;
  }
}
