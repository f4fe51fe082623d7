package nearjoin.results.query;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import nearjoin.records.tokens.Rule;
import nearjoin.results.Blocks;
import nearjoin.results.RecordRef;
import nearjoin.results.RecordTable;
import nearjoin.results.StoredIds;
import nearjoin.results.TokenDigest;
import nearjoin.results.blocks.Block;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.RecordFinder;
import nearjoin.results.segment.SegmentRecords;
import nearjoin.results.segment.Segments;

/**
 * The record versions that a result names. Each has a number, which means nothing in another
 * result. Not every number is in use. Within a cluster, they ascend by office (bytewise).
 */
public final class ResultRecords {
  private final Segments segments;
  private final RecordFinder finder;

  ResultRecords(Segments segments) {
    this.segments = segments;
    finder = new RecordFinder(segments.all());
  }

  /** In no order. It may include those of records that earlier results named. */
  public List<String> kinds() {
    return segments.all().stream().flatMap(it -> it.records().kinds().stream()).distinct().toList();
  }

  /** The rule under which it has this number. */
  public String rule(int record) {
    return segments.ofRecord(record).rule();
  }

  public String office(int record) {
    LiveSegment home = segments.ofRecord(record);
    return home.records().office(record - home.firstRecord());
  }

  public long sequence(int record) {
    LiveSegment home = segments.ofRecord(record);
    return home.records().sequences().get(record - home.firstRecord());
  }

  public String id(int record) {
    return StoredIds.text(storedId(record));
  }

  /** In the form of {@link StoredIds}. */
  public byte[] storedId(int record) {
    LiveSegment home = segments.ofRecord(record);
    return home.records().storedId(record - home.firstRecord());
  }

  public String kind(int record) {
    LiveSegment home = segments.ofRecord(record);
    return home.records().kind(record - home.firstRecord());
  }

  /** Its {@link TokenDigest}. That is unknown for a listed record of a result without digests. */
  public int digest(int record) {
    LiveSegment home = segments.ofRecord(record);
    int own = record - home.firstRecord();
    int number = home.segment().blockOf(own);
    if (number == Blocks.NONE) {
      return home.digest(own);
    }
    Block block = home.block(number).block();
    return TokenDigest.of(block.sets().tokens(block.memberOf(own)));
  }

  public RecordRef ref(int record) {
    LiveSegment home = segments.ofRecord(record);
    int stored = home.digest(record - home.firstRecord());
    return new RecordRef(office(record), sequence(record), id(record), kind(record), stored);
  }

  /** Ascending. */
  public IntStream all() {
    return live(_ -> 0, SegmentRecords::size);
  }

  /** Ascending, which is not the order of their sequence numbers. */
  public IntStream ofOffice(String office) {
    return live(records -> records.start(office), records -> records.end(office));
  }

  /** The records with this id, by office. */
  public IntStream withId(String id) {
    return Arrays.stream(finder.withId(StoredIds.of(id)))
        .boxed()
        .sorted(Comparator.comparing(this::office, RecordTable.BYTEWISE))
        .mapToInt(Integer::intValue);
  }

  /** A record's numbers under all rules. An interim result may also have two versions under one. */
  public IntStream versionsOf(String office, String id) {
    return Arrays.stream(finder.versionsOf(office, StoredIds.of(id)));
  }

  /** Of two versions, the later. */
  public OptionalInt withId(String rule, String office, String id) {
    int record = finder.ofRule(rule).withId(office, StoredIds.of(id));
    return record == RecordTable.ABSENT ? OptionalInt.empty() : OptionalInt.of(record);
  }

  /** For a result without rules. */
  public OptionalInt withId(String office, String id) {
    return withId(Rule.NONE, office, id);
  }

  /** The number of a version in a result without rules, or {@link RecordTable#ABSENT}. */
  public int find(String office, long sequence) {
    return findAll(office, new long[] {sequence})[0];
  }

  /** Like {@link #find} for each of some ascending sequence numbers, and far quicker. */
  public int[] findAll(String office, long[] sequences) {
    return finder.findAll(office, sequences);
  }

  private IntStream live(ToIntFunction<SegmentRecords> from, ToIntFunction<SegmentRecords> to) {
    return segments.all().stream()
        .flatMapToInt(
            it ->
                IntStream.range(from.applyAsInt(it.records()), to.applyAsInt(it.records()))
                    .filter(it::isLive)
                    .map(record -> it.firstRecord() + record));
  }
}
