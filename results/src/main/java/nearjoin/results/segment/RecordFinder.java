package nearjoin.results.segment;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import nearjoin.results.NumberColumn;
import nearjoin.results.RecordTable;
import nearjoin.results.format.PackedNumbers;

/** Finds live records in some of a result's segments. It answers with the result's numbers. */
public record RecordFinder(List<LiveSegment> segments) {

  private static final int PIECE_RECORDS = 1 << 14;
  private static final int UNSOUGHT = RecordTable.ABSENT - 1;

  /** Enough to read each index nearly in order, in about 10 MB of heap. */
  private static final int SOUGHT_AT_ONCE = 1 << 18;

  public RecordFinder ofRule(String rule) {
    return new RecordFinder(segments.stream().filter(it -> it.rule().equals(rule)).toList());
  }

  /** All of an office's records with an id, ascending. */
  public int[] versionsOf(String office, byte[] storedId) {
    long hash = IdIndex.hash(storedId);
    IntArrayList found = new IntArrayList();
    segments.forEach(
        it ->
            it.forEachWithId(
                storedId, hash, it.records().start(office), it.records().end(office), found::add));
    return found.toArray();
  }

  /** The records with an id, in any office. */
  public int[] withId(byte[] storedId) {
    long hash = IdIndex.hash(storedId);
    IntArrayList found = new IntArrayList();
    segments.forEach(it -> it.forEachWithId(storedId, hash, 0, it.records().size(), found::add));
    return found.toArray();
  }

  /** The office's version of an id, or {@link RecordTable#ABSENT}. Of two, the later. */
  public int withId(String office, byte[] storedId) {
    long hash = IdIndex.hash(storedId);
    long[] best = {RecordTable.ABSENT, -1};
    for (LiveSegment segment : segments) {
      SegmentRecords records = segment.records();
      segment.forEachWithId(
          storedId,
          hash,
          records.start(office),
          records.end(office),
          record -> {
            long sequence = records.sequences().get(record - segment.firstRecord());
            if (sequence > best[1]) {
              best[0] = record;
              best[1] = sequence;
            }
          });
    }
    return (int) best[0];
  }

  /**
   * For each record of another result's segment, the one here with its office and id, or {@link
   * RecordTable#ABSENT}. It looks only for those of some clusters. These segments must be of a
   * complete result, which has an id once.
   */
  public int[] withIdsOf(LiveSegment other, BitSet clusters) {
    SegmentRecords records = other.records();
    int[] found = new int[records.size()];
    Arrays.fill(found, RecordTable.ABSENT);
    record Piece(String office, int from, int to) {}
    List<Piece> pieces = new ArrayList<>();
    for (String office : records.offices()) {
      for (int from = records.start(office); from < records.end(office); from += PIECE_RECORDS) {
        pieces.add(new Piece(office, from, Math.min(records.end(office), from + PIECE_RECORDS)));
      }
    }
    pieces.parallelStream()
        .forEach(
            piece -> {
              int[] wanted =
                  IntStream.range(piece.from(), piece.to())
                      .filter(at -> clusters.get(other.clusters().of(at)))
                      .toArray();
              // Most have kept their sequence numbers, which are found in one pass.
              int[] same =
                  findAll(
                      piece.office(),
                      Arrays.stream(wanted).mapToLong(records.sequences()::get).toArray());
              for (int at = 0; at < wanted.length; at++) {
                boolean kept =
                    same[at] != RecordTable.ABSENT && hasId(same[at], records.storedId(wanted[at]));
                found[wanted[at]] = kept ? same[at] : UNSOUGHT;
              }
            });
    int[] rest = IntStream.range(0, found.length).filter(at -> found[at] == UNSOUGHT).toArray();
    for (int from = 0; from < rest.length; from += SOUGHT_AT_ONCE) {
      search(
          records,
          Arrays.copyOfRange(rest, from, Math.min(rest.length, from + SOUGHT_AT_ONCE)),
          found);
    }
    return found;
  }

  /**
   * For each of an office's ascending sequence numbers, its record or {@link RecordTable#ABSENT}.
   */
  public int[] findAll(String office, long[] sequences) {
    int[] found = new int[sequences.length];
    Arrays.fill(found, RecordTable.ABSENT);
    for (LiveSegment segment : segments) {
      PackedNumbers stored = segment.records().sequences();
      int end = segment.records().end(office);
      int record = segment.records().start(office);
      // Each side skips ahead to the other, so the shorter one sets the cost.
      for (int at = 0; at < sequences.length && record < end; ) {
        long sequence = stored.get(record);
        if (sequence < sequences[at]) {
          record = skip(record, end, sequences[at], stored::get);
        } else if (sequence > sequences[at]) {
          at = skip(at, sequences.length, sequence, index -> sequences[index]);
        } else {
          found[at] = segment.isLive(record) ? segment.firstRecord() + record : found[at];
          at++;
        }
      }
    }
    return found;
  }

  /** A new record is in no segment, and a look into each by itself would miss the cache. */
  private void search(SegmentRecords other, int[] wanted, int[] found) {
    long[] hashes = new long[wanted.length];
    Arrays.parallelSetAll(hashes, at -> IdIndex.hash(other.storedId(wanted[at])));
    long[] places =
        Search.find(
            IntStream.range(0, wanted.length).toArray(),
            at -> other.officeNumber(wanted[at]),
            at -> hashes[at],
            segments.stream()
                .map(it -> new NameIndex(it, other.offices()).of(at -> other.storedId(wanted[at])))
                .toList());
    for (int at = 0; at < wanted.length; at++) {
      found[wanted[at]] =
          places[at] == Search.ABSENT
              ? RecordTable.ABSENT
              : segments.get(Search.place(places[at])).firstRecord() + Search.own(places[at]);
    }
  }

  private boolean hasId(int record, byte[] storedId) {
    for (LiveSegment home : segments) {
      if (home.has(record)) {
        return Arrays.equals(home.records().storedId(record - home.firstRecord()), storedId);
      }
    }
    return false;
  }

  /** The first index after {@code from} whose number is at least the wanted one, by galloping. */
  private static int skip(int from, int end, long wanted, IntToLongFunction ascending) {
    int low = from + 1;
    int high = low;
    for (long step = 1; high < end && ascending.applyAsLong(high) < wanted; step *= 4) {
      low = high + 1;
      high = (int) Math.min(end, high + step);
    }
    int start = low;
    return low
        + NumberColumn.firstAtLeast(wanted, high - low, at -> ascending.applyAsLong(start + at));
  }
}
