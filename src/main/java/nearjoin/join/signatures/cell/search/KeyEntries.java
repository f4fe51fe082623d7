package nearjoin.join.signatures.cell.search;

/** The first ranks under which a {@link KeyPass} lists its probes and its held rows. */
final class KeyEntries {
  private KeyEntries() {}

  /** One entry for each key. */
  static void ofProbes(Rows rows, KeyPlan plan, RankIndex.Writer out) {
    char[] data = rows.data();
    for (int i = 0; i < rows.count(); i++) {
      int at = rows.address(i);
      int size = Row.size(data, at);
      if (plan.leastPartners[size] > plan.largestPartners[size]) {
        continue;
      }
      for (char key : plan.pattern(size, Row.length(data, at), Row.passed(rows.entry(i))).keys()) {
        int rank = data[at + KeyPattern.first(key)];
        if (rank >= out.toKey) {
          break;
        } else if (rank >= out.fromKey) {
          int second = data[at + KeyPattern.second(key)];
          int skips = KeyPattern.skips(key);
          out.add(rank, Probes.entry(second, at, size, skips, skips <= plan.farSkips[size]));
        }
      }
    }
  }

  /** One entry for each rank that begins a key, but for the last. */
  static void ofHeld(Rows rows, RankIndex keys, RankIndex.Writer out) {
    char[] data = rows.data();
    for (int i = 0; i < rows.count(); i++) {
      int at = rows.address(i);
      int previous = -1;
      int last = Row.length(data, at) - 1;
      for (int next = Row.passed(rows.entry(i)); next < last; next++) {
        int rank = data[at + next];
        if (rank >= out.toKey) {
          break;
        } else if (rank >= out.fromKey && rank != previous && keys.count(rank) > 0) {
          out.add(rank, Row.entry(at, next + 1, 0));
        }
        previous = rank;
      }
    }
  }
}
