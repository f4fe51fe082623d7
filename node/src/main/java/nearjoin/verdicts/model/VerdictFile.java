package nearjoin.verdicts.model;

import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.disk.FileFormat;
import nearjoin.results.format.ByteStrings;
import nearjoin.results.format.PackedNumbers;
import nearjoin.results.format.PagedFile;
import nearjoin.results.format.PagedReader;
import nearjoin.results.format.PagedWriter;

/** Events in a {@link PagedFile}, sorted by their subjects' anchors. */
public final class VerdictFile {
  private static final FileFormat FORMAT = new FileFormat("verdicts", 1);

  private final PagedFile file;
  private final long lastSerial;
  private final PackedNumbers anchors;
  private final PackedNumbers serials;
  private final PackedNumbers kinds;
  private final ByteStrings events;
  private final AnchorFilter filter;

  /** An event's bytes, and its serial number. */
  public record Row(long serial, long anchor, byte[] event) {
    public static Row of(long serial, byte[] event) {
      return new Row(serial, VerdictEvent.readKey(new ByteReader(event)).anchor(), event);
    }

    public VerdictHistory.Numbered decode() {
      return new VerdictHistory.Numbered(serial, VerdictEvent.decode(event));
    }
  }

  private VerdictFile(PagedFile file) {
    this.file = file;
    PagedReader in = file.open(FORMAT);
    lastSerial = in.directory().number();
    anchors = in.numbers();
    serials = in.numbers();
    kinds = in.numbers();
    events = in.strings();
    filter = new AnchorFilter(size());
    anchorsAfter(0).forEach(filter::add);
  }

  public static VerdictFile open(PagedFile file) {
    return file.memo().get(VerdictFile.class, VerdictFile.class, () -> new VerdictFile(file));
  }

  public static byte[] encode(Stream<Row> unsorted) {
    List<Row> rows = unsorted.sorted(Comparator.comparingLong(Row::anchor)).toList();
    PagedWriter out = new PagedWriter(FORMAT);
    out.directory().number(rows.stream().mapToLong(Row::serial).max().orElse(0));
    return out.numbers(rows.size(), at -> rows.get(at).anchor())
        .numbers(rows.size(), at -> rows.get(at).serial())
        .numbers(rows.size(), at -> rows.get(at).event()[VerdictEvent.KIND_OFFSET])
        .strings(rows.size(), at -> rows.get(at).event())
        .finish();
  }

  public PagedFile file() {
    return file;
  }

  int size() {
    return anchors.size();
  }

  public int bytes() {
    return file.content().limit();
  }

  public Stream<Row> rows() {
    return IntStream.range(0, size()).mapToObj(this::row);
  }

  public void addAnchoredAt(long anchor, List<Row> rows) {
    for (int at = filter.mayHave(anchor) ? search(anchor) : size();
        at < size() && anchors.get(at) == anchor;
        at++) {
      rows.add(row(at));
    }
  }

  /** Those of the events after this one. */
  LongStream anchorsAfter(long serial) {
    return lastSerial > serial ? anchorsOf(other -> other > serial) : LongStream.empty();
  }

  /** Likewise, but it reads each of those events. */
  LongStream anchorsAfter(long serial, Predicate<VerdictEvent> wanted) {
    return IntStream.range(0, lastSerial > serial ? size() : 0)
        .filter(at -> serials.get(at) > serial && wanted.test(row(at).decode().event()))
        .mapToLong(anchors::get);
  }

  LongStream anchorsOf(LongPredicate wanted) {
    return IntStream.range(0, size())
        .filter(at -> wanted.test(serials.get(at)))
        .mapToLong(anchors::get);
  }

  @SuppressWarnings("EnumOrdinal")
  LongStream anchorsOf(VerdictEvent.Kind kind) {
    return IntStream.range(0, size())
        .filter(at -> kinds.get(at) == kind.ordinal())
        .mapToLong(anchors::get);
  }

  /** Anchors are hashes, so guessing by proportion lands close in a few steps. */
  private int search(long anchor) {
    int low = 0;
    int high = size();
    double least = Long.MIN_VALUE;
    double most = Long.MAX_VALUE;
    for (int guesses = 0; guesses < 8 && high - low > 4 && most > least; guesses++) {
      int guess =
          Math.clamp(
              low + (long) (((double) anchor - least) / (most - least) * (high - low)),
              low,
              high - 1);
      long found = anchors.get(guess);
      if (found < anchor) {
        low = guess + 1;
        least = (double) found;
      } else {
        high = guess;
        most = (double) found;
      }
    }
    return anchors.firstAtLeast(anchor, low, high);
  }

  private Row row(int at) {
    return new Row(serials.get(at), anchors.get(at), events.get(at));
  }
}
