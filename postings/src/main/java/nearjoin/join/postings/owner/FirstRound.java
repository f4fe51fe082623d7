package nearjoin.join.postings.owner;

import java.util.BitSet;
import nearjoin.join.postings.filters.RefinementLevels;
import nearjoin.join.postings.messages.Selection;
import nearjoin.join.postings.owner.TokenList.Entry;

/**
 * Who is refined first: in the open lists that have no host, every posting of which nothing is
 * saved. The census alone decides that, so the round need not wait for the {@link Push}, and
 * fetches its guests.
 */
final class FirstRound {
  private FirstRound() {}

  /** Whether the list's postings of which nothing is saved are in the first round. */
  static boolean covers(TokenList list) {
    return list.host == TokenList.NO_HOST && list.isOpen();
  }

  /** The lists must come in their order, each with its host chosen. */
  static void select(TokenList list, int tier, Round round) {
    int hint = Selection.hint(RefinementLevels.COUNTED, tier, 0);
    boolean isCovered = covers(list);
    for (int i = 0; i < list.size(); i++) {
      Entry entry = list.entry(i);
      Selection.Builder selection = round.selection(entry.office);
      if (isCovered && entry.hasOldUnknown()) {
        BitSet old = list.keepUnknown(entry, entry.oldPlaces());
        old.stream()
            .forEach(place -> selection.add(entry.firstRank + place, RefinementLevels.COUNTED));
      }
      for (int rank = entry.firstNewRank(); rank < entry.endRank(); rank++) {
        selection.consider(rank, list.key, hint, isCovered);
      }
    }
  }
}
