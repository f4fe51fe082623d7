package nearjoin.records.store;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * The acknowledged writes that take no sequence number: saves of a record's own text, and erasures
 * of a record that was deleted already. A conditional write must not undo them either. They leave
 * the position alone, so sending all records again costs a run nothing.
 *
 * <p>Each has a stamp: the sequence number at that time, then 27 bits that count the commits with
 * touches since. The body of a frame is, in LEB128:
 *
 * <pre>
 * last stamp   count, then each: 2 * key + (1 for an erasure), last stamp - its stamp
 * </pre>
 *
 * The key 0 stands for touches that a rollback has lost, which may have been of any record.
 * Thread-safe.
 */
final class Touches {
  private static final int COUNT_BITS = 27;

  /** A frame holds so many, whatever their numbers. */
  static final int IN_A_FRAME = 4_096;

  /**
   * Its {@code key} is the version that was saved again, or the {@link IdTable}'s hash of an id.
   */
  record Touch(long key, boolean erasure, long stamp) {}

  private final PagedLongMap saves = new PagedLongMap(0);
  private final PagedLongMap erasures = new PagedLongMap(0);
  private volatile long last;
  private volatile long lastErasure;
  private volatile long lastLost;

  /** No touch that came before the next numbered write has a higher stamp. */
  static long endOf(long sequence) {
    return ((Math.min(sequence, IdTable.MAX_SEQUENCE) + 1) << COUNT_BITS) - 1;
  }

  static long stampOf(long sequence, long count) {
    return (sequence << COUNT_BITS) + count;
  }

  static Touch lost(long stamp) {
    return new Touch(0, false, stamp);
  }

  static byte[] encode(long last, List<Touch> touches) {
    ByteWriter out = new ByteWriter().number(last);
    return out.list(
            touches, it -> out.number(2 * it.key + (it.erasure ? 1 : 0)).number(last - it.stamp))
        .toBytes();
  }

  /** Returns how many the frame holds. */
  synchronized int add(Frame frame) {
    ByteReader in = frame.reader();
    long newest = in.number();
    int count = in.count();
    for (int i = 0; i < count; i++) {
      long key = in.number();
      long stamp = newest - in.number();
      if (key == 0) {
        lastLost = Math.max(lastLost, stamp);
      } else if (key % 2 == 0) {
        saves.put(key / 2, stamp);
      } else {
        erasures.put(key / 2, stamp);
        lastErasure = Math.max(lastErasure, stamp);
      }
    }
    last = newest;
    return count;
  }

  /** How many have not been replaced by later ones. */
  synchronized long size() {
    return saves.size() + erasures.size();
  }

  /** The stamp of the last touch, or 0. */
  long last() {
    return last;
  }

  /** The stamp of the last touch that was lost, or 0. */
  long lastLost() {
    return lastLost;
  }

  /** How many commits with touches have followed the log's last write. */
  long countAfter(long sequence) {
    return now(sequence) - stampOf(sequence, 0);
  }

  /** No touch so far has a higher stamp, and each later one has. */
  long now(long sequence) {
    return Math.max(last, sequence << COUNT_BITS);
  }

  long nextAfter(long sequence) {
    return now(sequence) + 1;
  }

  static long sequenceAt(long stamp) {
    return stamp >> COUNT_BITS;
  }

  synchronized long heapBytes() {
    return saves.heapBytes() + erasures.heapBytes();
  }

  synchronized long lastSaveOf(long version) {
    return saves.get(version);
  }

  synchronized long lastErasureOf(String id) {
    return erasures.get(IdTable.hash(id));
  }

  /** The sequence number at the time of the last erasure. */
  OptionalLong lastErasureAt() {
    return lastErasure == 0 ? OptionalLong.empty() : OptionalLong.of(sequenceAt(lastErasure));
  }

  /** Gives the bodies of frames that hold all which still count. Nothing may be added meanwhile. */
  void copy(LongPredicate isLive, Consumer<byte[]> frames) {
    List<Touch> some = new ArrayList<>();
    Consumer<Touch> adding =
        touch -> {
          some.add(touch);
          if (some.size() == IN_A_FRAME) {
            frames.accept(encode(last, some));
            some.clear();
          }
        };
    forgetDead(isLive);
    saves.forEach((version, stamp) -> adding.accept(new Touch(version, false, stamp)));
    erasures.forEach((hash, stamp) -> adding.accept(new Touch(hash, true, stamp)));
    if (lastLost > 0) {
      adding.accept(lost(lastLost));
    }
    if (last > 0) {
      frames.accept(encode(last, some));
    }
  }

  private synchronized void forgetDead(LongPredicate isLive) {
    saves.removeIf((version, _) -> !isLive.test(version));
  }
}
