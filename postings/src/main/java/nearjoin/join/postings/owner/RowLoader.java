package nearjoin.join.postings.owner;

import java.io.IOException;
import java.util.BitSet;
import nearjoin.join.postings.filters.Posting;
import nearjoin.join.postings.filters.RefinementLevels;
import nearjoin.join.postings.owner.TokenList.Entry;

/**
 * Lays out a row for each posting of an open list of which nothing is saved, unless it stays at
 * home. Guests and the {@link FirstRound} have answered already. Those that a host has left in
 * doubt join the refinement after that.
 */
final class RowLoader {
  private final Rows.Writer rows;
  private final Push push;
  private final Round firstRound;
  private final Row buffer = new Row();

  RowLoader(Rows.Writer rows, Push push, Round firstRound) {
    this.rows = rows;
    this.push = push;
    this.firstRound = firstRound;
  }

  /** The list must be open. */
  void load(TokenList list) throws IOException {
    rows.startList(list.key);
    boolean isInFirstRound = FirstRound.covers(list);
    for (int i = 0; i < list.size(); i++) {
      Entry entry = list.entry(i);
      if (entry.hasOldUnknown()) {
        BitSet old = oldToCompare(list, entry);
        for (int place = old.nextSetBit(0); place >= 0; place = old.nextSetBit(place + 1)) {
          add(entry, entry.firstRank + place, isInFirstRound);
        }
      }
      for (int rank = entry.firstNewRank(); rank < entry.endRank(); rank++) {
        if (entry.office != list.host || push.isDoubted(entry.office, rank)) {
          add(entry, rank, isInFirstRound);
        }
      }
    }
  }

  /** The places of the old postings that have not been compared before, and must be now. */
  private BitSet oldToCompare(TokenList list, Entry entry) {
    return list.keepUnknown(
        entry,
        entry.office == list.host
            ? push.doubted(entry.office, entry.firstRank, entry.firstNewRank())
            : entry.oldPlaces());
  }

  private void add(Entry entry, int rank, boolean isInFirstRound) throws IOException {
    Posting guest = isInFirstRound ? null : push.takeGuest(entry.office, rank);
    buffer.office = entry.office;
    buffer.isNew = rank >= entry.firstNewRank();
    if (guest == null) {
      buffer.set(RefinementLevels.COUNTED, Posting.UNKNOWN);
    } else {
      buffer.set(RefinementLevels.GUEST, guest);
    }
    int row = rows.add(buffer, rank);
    if (isInFirstRound) {
      firstRound.ask(entry.office, row);
    }
  }
}
