package nearjoin.server.search;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import nearjoin.records.store.Snapshot;
import nearjoin.records.tokens.TokenSet;

/** A Bloom filter of the words of each of some versions. It never changes once it is filled. */
final class WordFilters {
  /** A piece sets its bits within one long. With these, about one record in 100 is read in vain. */
  private static final int WORDS_IN_A_LONG = 4;

  private static final int BITS_OF_A_PIECE = 5;

  private static final int READ_AT_ONCE = 64;

  private final Snapshot snapshot;
  private final LongArrayList versions;
  private final IntArrayList ends;
  private final LongArrayList bits = new LongArrayList();

  /**
   * @param wanted ascending. Those that the snapshot lacks are left out
   * @param room the bytes that filters may still take. Records beyond that get none, and are read
   *     at every search
   */
  WordFilters(Snapshot snapshot, long[] wanted, AtomicLong room) {
    this.snapshot = snapshot;
    versions = new LongArrayList(wanted.length);
    ends = new IntArrayList(wanted.length);
    WordReader reader = new WordReader();
    snapshot.read(
        wanted,
        record -> {
          if (room.get() > 0) {
            room.addAndGet((long) -Long.BYTES * addFilter(reader.wordsOf(record)));
          }
          versions.add(record.sequence());
          ends.add(bits.size());
        });
    bits.trimToSize();
  }

  LongStream versions() {
    return Arrays.stream(versions.toArray());
  }

  /**
   * Reports, ascending, the versions that have the words, until the sink has said false. The store
   * never gives an erased one.
   */
  void find(SearchWords words, WordReader reader, LongPredicate sink) {
    List<long[]> readings = words.hashesOfPieces();
    long[] passed =
        IntStream.range(0, versions.size())
            .filter(at -> mayHaveOne(at, readings))
            .mapToLong(versions::get)
            .toArray();
    boolean[] goesOn = {true};
    for (int from = 0; from < passed.length && goesOn[0]; from += READ_AT_ONCE) {
      snapshot.read(
          Arrays.copyOfRange(passed, from, Math.min(passed.length, from + READ_AT_ONCE)),
          record -> {
            if (goesOn[0] && words.areAllIn(record, reader)) {
              goesOn[0] = sink.test(record.sequence());
            }
          });
    }
  }

  /** Returns its length. */
  private int addFilter(List<TokenSet> words) {
    int start = bits.size();
    int length = 1 + words.getFirst().size() / WORDS_IN_A_LONG;
    bits.resize(start + length);
    LongConsumer add = hash -> bits.buffer[start + placeOf(hash, length)] |= maskOf(hash);
    for (TokenSet set : words) {
      for (int at = 0; at < set.size(); at++) {
        SearchWords.hashPieces(set.utf8(at), add);
      }
    }
    return length;
  }

  private boolean mayHaveOne(int record, List<long[]> readings) {
    for (long[] reading : readings) {
      if (mayHave(record, reading)) {
        return true;
      }
    }
    return false;
  }

  private boolean mayHave(int record, long[] hashes) {
    int start = record == 0 ? 0 : ends.get(record - 1);
    int length = ends.get(record) - start;
    for (long hash : hashes) {
      if (length > 0 && (maskOf(hash) & ~bits.get(start + placeOf(hash, length))) != 0) {
        return false;
      }
    }
    return true;
  }

  private static int placeOf(long hash, int length) {
    return (int) (((hash >>> Integer.SIZE) * length) >>> Integer.SIZE);
  }

  private static long maskOf(long hash) {
    long mask = 0;
    for (int bit = 0; bit < BITS_OF_A_PIECE; bit++) {
      mask |= 1L << (hash >>> (6 * bit));
    }
    return mask;
  }
}
