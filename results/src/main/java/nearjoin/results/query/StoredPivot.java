package nearjoin.results.query;

import java.lang.ref.SoftReference;
import java.util.AbstractList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;

/**
 * A block's pivot, which is read again if the heap had no room to keep it. A night holds the pivot
 * of every block that gains a member, and their words together may be more than the heap.
 */
final class StoredPivot extends AbstractList<String> {
  private final Supplier<List<String>> read;
  private volatile SoftReference<List<String>> kept = new SoftReference<>(null);

  StoredPivot(Supplier<List<String>> read) {
    this.read = read;
  }

  @Override
  public String get(int index) {
    return words().get(index);
  }

  @Override
  public int size() {
    return words().size();
  }

  @Override
  public Iterator<String> iterator() {
    return words().iterator();
  }

  private List<String> words() {
    List<String> words = kept.get();
    if (words == null) {
      words = read.get();
      kept = new SoftReference<>(words);
    }
    return words;
  }
}
