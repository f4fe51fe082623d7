package nearjoin.join.postings.owner;

import java.util.Arrays;
import java.util.List;
import nearjoin.common.codec.CountedKeys;

/** All offices' census entries, by key and then office. A cursor over a tournament tree. */
final class NewKeys {
  /** Follows the last key, and is greater than any. */
  static final int END = Integer.MAX_VALUE;

  private final List<CountedKeys.Reader> byOffice;

  /** Each node is a key above its office: the least of its two children. The leaves come last. */
  private final long[] tree;

  NewKeys(List<CountedKeys.Reader> byOffice) {
    this.byOffice = byOffice;
    this.tree = new long[2 * byOffice.size()];
    Arrays.fill(tree, Long.MAX_VALUE);
    for (int office = 0; office < byOffice.size(); office++) {
      advance(office);
    }
  }

  int key() {
    return (int) (tree[1] >>> Integer.SIZE);
  }

  int office() {
    return (int) tree[1];
  }

  /** Returns the entry's count, and moves on to the next. */
  int take() {
    int count = byOffice.get(office()).count();
    advance(office());
    return count;
  }

  private void advance(int office) {
    CountedKeys.Reader keys = byOffice.get(office);
    long least = (long) (keys.next() ? keys.key() : END) << Integer.SIZE | office;
    int node = byOffice.size() + office;
    for (; node > 1; node /= 2) {
      tree[node] = least;
      least = Math.min(least, tree[node ^ 1]);
    }
    tree[node] = least;
  }
}
