package nearjoin.results;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What turns the base run's result into this run's. Removals apply first, then additions. A listed
 * pair, carried or new, whose records end up in one block is then dropped, as the block holds it.
 *
 * @param fromNothing nothing carries over from the base
 * @param droppedOffices offices none of whose records carry over; additions may name them again
 * @param deadVersions by office, ascending; most are in no pair
 * @param pairs verified cross-office pairs that the base does not list
 */
public record ResultDelta(
    boolean fromNothing,
    Set<String> droppedOffices,
    Map<String, long[]> deadVersions,
    ListedPairs pairs,
    List<BlockChange> blocks) {

  /**
   * Merges some base blocks (none, for a new block) and adds members. A block means every
   * cross-office pair of its members that reaches the threshold; a record is in one at most.
   *
   * @param pivot the token set from which the added members are given as differences
   */
  public record BlockChange(List<Integer> baseBlocks, List<String> pivot, List<Member> added) {}

  /** A record whose tokens are the pivot's, less those at the ascending indexes, plus the extra. */
  public record Member(RecordRef record, int[] missing, List<String> extra) {
    public Member {
      // A leader holds millions, and a list that can grow takes more than its words.
      extra = List.copyOf(extra);
    }
  }
}
