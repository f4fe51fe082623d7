package nearjoin.join.signatures.cell.search;

import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Groups rows by two common ranks at once. Ranks are dealt into parts, and a pair that shares more
 * ranks than there are parts shares two of one part. Its group is that of the first two such. So a
 * row needs a key only for two ranks of one part: a quarter of what two plain steps would take.
 *
 * <p>Every row of the group must be sure to share more ranks than there are parts.
 */
final class PartKeys extends Descent {
  /** A signature of the usual length is sure of seven common ranks. */
  static final int MOST_PARTS = 6;

  private final int parts;

  PartKeys(Workspace workspace, Group group, double entries, int parts) {
    super(workspace, group, entries);
    this.parts = parts;
  }

  static int part(int rank, int parts) {
    return ((rank * 0x9e37 & 0xffff) * parts) >>> 16;
  }

  /** The key is the first rank. The second travels in the entry, in place of what it has passed. */
  @Override
  void write(Rows rows, int leastPartnerSize, int pass, Buckets.Writer out) {
    char[] data = rows.data();
    int[] lastOfPart = new int[parts];
    int[] earlierOfPart = {};
    for (int i = 0; i < rows.count(); i++) {
      int at = rows.address(i);
      int mostSkips = workspace.bounds.mostSkips(Row.size(data, at), leastPartnerSize);
      int end = Math.min(Row.length(data, at), mostSkips + parts + 1);
      if (earlierOfPart.length < end) {
        earlierOfPart = new int[2 * end];
      }
      Arrays.fill(lastOfPart, -1);
      int partsSeen = 0;
      for (int next = 0; next < end; next++) {
        int rank = data[at + next];
        int part = part(rank, parts);
        partsSeen |= 1 << part;
        // Before the second rank, each part has at most one common rank. The others are skips.
        int skips = next - Integer.bitCount(partsSeen);
        boolean wanted = skips <= mostSkips && isInPass(rank, pass);
        int earlier = lastOfPart[part];
        if (earlier >= 0 && data[at + earlier] == rank) {
          if (wanted && earlier == next - 1) {
            out.add(rank, Row.entry(at, rank, skips));
          }
          continue;
        }
        earlierOfPart[next] = earlier;
        lastOfPart[part] = next;
        for (long entry = Row.entry(at, rank, skips); wanted && earlier >= 0; ) {
          out.add(data[at + earlier], entry);
          earlier = earlierOfPart[earlier];
        }
      }
    }
  }

  @Override
  void visitBucket(int first, Rows left, Rows right, Consumer<Group> visit) {
    int keys = Math.max(highestSecond(left), highestSecond(right)) + 1 - first;
    int[] leftStarts = new int[keys + 2];
    int[] rightStarts = group.self() ? leftStarts : new int[keys + 2];
    Rows a = sortBySecond(left, first, leftStarts);
    Rows b = group.self() ? a : sortBySecond(right, first, rightStarts);
    int[] shared = new int[keys];
    int count = 0;
    for (int key = 0; key < keys; key++) {
      if (leftStarts[key] < leftStarts[key + 1] && rightStarts[key] < rightStarts[key + 1]) {
        shared[count++] = key;
      }
    }
    workspace.workers.forEach(
        count,
        i -> {
          int key = shared[i];
          Group child =
              group.with(
                  a.slice(leftStarts[key], leftStarts[key + 1]),
                  b.slice(rightStarts[key], rightStarts[key + 1]));
          visit.accept(child.knowing(CommonRanks.ofPart(parts, first, first + key)));
        });
    workspace.giveBack(a.entries());
    if (!group.self()) {
      workspace.giveBack(b.entries());
    }
  }

  private static int highestSecond(Rows rows) {
    int highest = 0;
    for (int i = 0; i < rows.count(); i++) {
      highest = Math.max(highest, Row.passed(rows.entry(i)));
    }
    return highest;
  }

  private Rows sortBySecond(Rows rows, int first, int[] starts) {
    for (int i = 0; i < rows.count(); i++) {
      starts[Row.passed(rows.entry(i)) - first + 2]++;
    }
    Buckets.accumulate(starts);
    long[] sorted = workspace.borrow(rows.count());
    for (int i = 0; i < rows.count(); i++) {
      long entry = rows.entry(i);
      int second = Row.passed(entry);
      sorted[starts[second - first + 1]++] = entry - second;
    }
    return rows.withEntries(sorted, 0, rows.count());
  }
}
