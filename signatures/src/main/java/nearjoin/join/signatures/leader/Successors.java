package nearjoin.join.signatures.leader;

import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongLongHashMap;
import java.util.Arrays;
import java.util.stream.LongStream;

/** What became of the base's records of an office that is afresh, by its lineage's first cut. */
final class Successors {
  /** No version has this name. */
  static final long NONE = 0;

  private final long survived;
  private final LongLongHashMap newByOld = new LongLongHashMap();
  private final LongLongHashMap oldByNew = new LongLongHashMap();
  private final LongHashSet ended = new LongHashSet();

  /** Old names above {@code survived} are of lost writes, whose numbers may be in use again. */
  Successors(long survived) {
    this.survived = survived;
  }

  /** Takes {@link #NONE} for a record that was changed or deleted. */
  void add(long oldName, long newName) {
    if (newName == NONE || oldName > survived) {
      ended.add(oldName);
    } else {
      newByOld.put(oldName, newName);
      oldByNew.put(newName, oldName);
    }
  }

  /** One that has ended keeps its name, which the new lineage does not use. A lost one has none. */
  long newName(long oldName) {
    return oldName > survived ? NONE : newByOld.getOrDefault(oldName, oldName);
  }

  /** {@link #NONE} unless the base has this record with these tokens. */
  long oldName(long newName) {
    return hasEnded(newName) ? newName : oldByNew.getOrDefault(newName, NONE);
  }

  boolean hasEnded(long newName) {
    return newName <= survived && ended.contains(newName);
  }

  /** The old names, ascending, of those that have ended or are among these dead. */
  long[] deadWith(LongStream newNames) {
    return LongStream.concat(
            Arrays.stream(ended.toArray()),
            newNames.filter(oldByNew::containsKey).map(oldByNew::get))
        .sorted()
        .toArray();
  }
}
