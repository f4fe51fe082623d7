package nearjoin.join.postings.owner;

import java.util.Arrays;
import java.util.List;
import nearjoin.join.postings.messages.Ranks;
import nearjoin.join.postings.owner.TokenList.Entry;

/** Takes the postings that offices have shed tonight out of the base run's lists, in key order. */
final class DeletedRanks {
  private final List<Ranks.Cursor> shed;

  /** By office, the base run's rank of its first posting in the next list. */
  private final int[] nextOldRank;

  private final boolean anyShed;

  /** By office, the ascending places that it loses in the current list. */
  private final int[][] lost;

  /** Takes each office's {@link Ranks}. */
  DeletedRanks(List<byte[]> ranks) {
    shed = ranks.stream().map(Ranks.Cursor::new).toList();
    nextOldRank = new int[ranks.size()];
    lost = new int[ranks.size()][];
    anyShed = ranks.stream().anyMatch(bytes -> bytes.length > 0);
  }

  void removeFrom(TokenList list) {
    if (!anyShed) {
      return;
    }
    boolean losesAny = false;
    for (int i = 0; i < list.size(); i++) {
      Entry entry = list.entry(i);
      int firstRank = nextOldRank[entry.office];
      nextOldRank[entry.office] += entry.count;
      lost[entry.office] = shed.get(entry.office).take(firstRank, firstRank + entry.count);
      entry.count -= lost[entry.office].length;
      losesAny |= lost[entry.office].length > 0;
    }
    if (losesAny) {
      list.bands = new Bands(list.bands).rewritten(row -> keep(row, list));
      removeEmptyEntries(list);
    }
  }

  /** Moves a row up by the places lost before it, unless its own is one. */
  private boolean keep(Row row, TokenList list) {
    int found = Arrays.binarySearch(lost[row.office], row.place);
    if (found >= 0) {
      entryOf(row.office, list).known--;
      return false;
    }
    row.place -= ~found;
    return true;
  }

  private static Entry entryOf(int office, TokenList list) {
    int index = 0;
    while (list.entry(index).office != office) {
      index++;
    }
    return list.entry(index);
  }

  /** A host that leaves a list is none any more: its guests must not pass for another's. */
  private static void removeEmptyEntries(TokenList list) {
    for (int i = list.size() - 1; i >= 0; i--) {
      if (list.entry(i).count == 0) {
        list.host = list.entry(i).office == list.host ? TokenList.NO_HOST : list.host;
        list.remove(i);
      }
    }
  }
}
