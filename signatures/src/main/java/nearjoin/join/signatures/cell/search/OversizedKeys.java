package nearjoin.join.signatures.cell.search;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Takes over the keys of a {@link KeyPass} that too many rows share, such as an office's code or
 * the words of a clause. Trying all their pairs would take the square of their rows. So each such
 * key's rows become a {@link Group}, which a {@link GroupJoin} later splits by office, passage or
 * rank.
 *
 * <p>The same rows usually share many keys. Each is therefore marked with the largest group that it
 * is in, and two rows with the same mark need not meet under another key. Thread-safe: a mark that
 * a thread sees late only costs time.
 */
final class OversizedKeys {
  static final int NO_GROUP = 0;

  /**
   * A step is a probe of a matrix, the test of a hit or the sorting of an entry. So many cost about
   * as much as the search of a row in a group.
   */
  private static final long STEPS_PER_ENTRY = 256;

  /** Fewer steps do not repay a group. A {@link KeyScan} knows look-alikes sooner. */
  private static final long LEAST_STEPS = 1 << 17;

  /** Fewer entries meet sooner than their marks are fetched. */
  private static final int LEAST_ENTRIES = 1 << 10;

  private static final int SAMPLE_ENTRIES = 32;

  /** A group's pairs pass the filter, so even one pair in so many is most of a key's work. */
  private static final int PAIRS_PER_GROUPED = 128;

  private final Side probes;
  private final Side held;
  private final boolean isEager;
  private final List<Group> groups = new ArrayList<>();
  private volatile long groupedRows;

  OversizedKeys(PackedRows probes, PackedRows held, Tuning tuning) {
    this.probes = new Side(probes);
    this.held = new Side(held);
    isEager = tuning.eager();
  }

  /**
   * What a key may spend on so many entries. It rises with the rows in groups, which bounds their
   * memory, and leaves a join alone in which every key is dear.
   */
  double mostSteps(double entries) {
    double rise = Math.scalb(1.0, 2 * (int) (groupedRows / (probes.rows.count + held.rows.count)));
    return isEager ? rise * entries : LEAST_STEPS + rise * STEPS_PER_ENTRY * entries;
  }

  /** The group that a good part of a key's pairs seem to be in, or {@link #NO_GROUP}. */
  int groupOfMany(KeyEntries someProbes, KeyEntries someHeld) {
    if (groupedRows == 0 || (!isEager && someProbes.count() + someHeld.count() < LEAST_ENTRIES)) {
      return NO_GROUP;
    }
    int[] ofProbes = probes.sampleMarks(someProbes);
    int[] ofHeld = held.sampleMarks(someHeld);
    for (int group : ofProbes) {
      if (group != NO_GROUP
          && PAIRS_PER_GROUPED * times(group, ofProbes) * times(group, ofHeld)
              >= SAMPLE_ENTRIES * SAMPLE_ENTRIES) {
        return group;
      }
    }
    return NO_GROUP;
  }

  KeyEntries.Split splitProbes(KeyEntries some, int group) {
    return some.split(entry -> probes.markOf(some, entry) == group);
  }

  KeyEntries heldOutside(KeyEntries some, int group) {
    return some.filter(entry -> held.markOf(some, entry) != group);
  }

  /** Makes a group of all pairs under a key, unless another thread's already has many of them. */
  synchronized boolean takes(KeyEntries someProbes, KeyEntries someHeld) {
    if (groupOfMany(someProbes, someHeld) != NO_GROUP) {
      return false;
    }
    Rows left = probes.rowsOf(someProbes);
    Group group =
        someProbes.equals(someHeld)
            ? Group.within(left)
            : Group.between(left, held.rowsOf(someHeld));
    groups.add(group.knowing(held.rows.common));
    markWithLastGroup(probes, someProbes);
    markWithLastGroup(held, someHeld);
    groupedRows += (long) left.count() + group.right().count();
    return true;
  }

  /** Their pairs are still to be searched. */
  synchronized List<Group> groups() {
    return List.copyOf(groups);
  }

  private void markWithLastGroup(Side side, KeyEntries some) {
    if (side.marks.length == 0) {
      side.marks = new int[side.rows.count];
    }
    long pairs = groups.getLast().pairs();
    for (int i = some.from(); i < some.to(); i++) {
      int row = side.number(some, some.entries()[i]);
      if (side.marks[row] == NO_GROUP || groups.get(side.marks[row] - 1).pairs() < pairs) {
        side.marks[row] = groups.size();
      }
    }
  }

  private static long times(int group, int[] marks) {
    return Arrays.stream(marks).filter(mark -> mark == group).count();
  }

  private static final class Side {
    final PackedRows rows;

    /** For each row, the number of a group that has it on this side, from 1. */
    int[] marks = {};

    Side(PackedRows rows) {
      this.rows = rows;
    }

    int markOf(KeyEntries some, long entry) {
      return marks[number(some, entry)];
    }

    int[] sampleMarks(KeyEntries some) {
      int[] sample = new int[SAMPLE_ENTRIES];
      Arrays.setAll(sample, i -> markOf(some, some.entries()[some.part(i, SAMPLE_ENTRIES).from()]));
      return sample;
    }

    /** A row that repeats a rank has several entries under a key, which are neighbours. */
    Rows rowsOf(KeyEntries some) {
      LongArrayList entries = new LongArrayList();
      for (int i = some.from(), previous = -1; i < some.to(); i++) {
        int row = number(some, some.entries()[i]);
        if (row != previous) {
          entries.add(rows.sourceEntry(row));
        }
        previous = row;
      }
      return rows.sourceRows(entries);
    }

    /** The entry's own number may be that in a copy. */
    int number(KeyEntries some, long entry) {
      return PackedRows.number(some.rows(), rows.footer(rows.start(KeyEntry.row(entry))));
    }
  }
}
