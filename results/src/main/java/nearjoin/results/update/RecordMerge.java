package nearjoin.results.update;

import static nearjoin.results.RecordTable.ABSENT;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.results.OfficeRecords;
import nearjoin.results.RecordTable;

/** One record table made of two: the wanted records of a base, and all of the added ones. */
final class RecordMerge {
  private final RecordTable base;
  private final BitSet wanted;
  private final RecordTable added;
  private final int[] fromBase;
  private final int[] fromAdded;
  private final RecordTable records;

  RecordMerge(RecordTable base, BitSet wanted, RecordTable added) {
    this.base = base;
    this.wanted = wanted;
    this.added = added;
    fromBase = new int[base.size()];
    fromAdded = new int[added.size()];
    List<String> offices =
        Stream.concat(base.offices().stream(), added.offices().stream()).distinct().toList();
    records = RecordTable.of(offices.parallelStream().map(this::mergeOffice).toList());
    placesToIndexes(base, fromBase);
    placesToIndexes(added, fromAdded);
  }

  RecordTable records() {
    return records;
  }

  /** Each base record's new index, or {@link RecordTable#ABSENT}. */
  int[] fromBase() {
    return fromBase;
  }

  /** Each added record's new index. */
  int[] fromAdded() {
    return fromAdded;
  }

  /** A number for each merged record: the added one's, or else the base's. */
  int[] combine(int[] ofBase, int[] ofAdded) {
    int[] combined = new int[records.size()];
    for (int at = 0; at < fromBase.length; at++) {
      if (fromBase[at] != ABSENT) {
        combined[fromBase[at]] = ofBase[at];
      }
    }
    for (int at = 0; at < fromAdded.length; at++) {
      combined[fromAdded[at]] = ofAdded[at];
    }
    return combined;
  }

  /** Notes each record's new place within the office. */
  private OfficeRecords mergeOffice(String office) {
    OfficeRecords old = base.part(office);
    OfficeRecords more = added.part(office);
    int oldStart = base.start(office);
    int moreStart = added.start(office);
    if (old.size() == 0) {
      return whole(more, fromAdded, moreStart);
    }
    if (more.size() == 0 && wanted.nextClearBit(oldStart) >= oldStart + old.size()) {
      return whole(old, fromBase, oldStart);
    }
    OfficeRecords.Builder merged = new OfficeRecords.Builder(office);
    for (int i = 0, j = 0; i < old.size() || j < more.size(); ) {
      int order =
          i == old.size()
              ? 1
              : j == more.size() ? -1 : Long.compare(old.sequence(i), more.sequence(j));
      if (order >= 0) {
        fromAdded[moreStart + j] = merged.add(more, j);
        j++;
      }
      if (order <= 0) {
        fromBase[oldStart + i] =
            !wanted.get(oldStart + i)
                ? ABSENT
                : order == 0 ? fromAdded[moreStart + j - 1] : merged.add(old, i);
        i++;
      }
    }
    return merged.build();
  }

  /** Both tables then share the office's columns. */
  private static OfficeRecords whole(OfficeRecords part, int[] newPlaces, int start) {
    for (int place = 0; place < part.size(); place++) {
      newPlaces[start + place] = place;
    }
    return part;
  }

  private void placesToIndexes(RecordTable source, int[] places) {
    for (String office : source.offices()) {
      int start = records.start(office);
      source.ofOffice(office).forEach(at -> places[at] += places[at] == ABSENT ? 0 : start);
    }
  }
}
