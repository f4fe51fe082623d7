package nearjoin.results.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import nearjoin.results.Score;
import nearjoin.results.StoredIds;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.Segments;

/** The pieces of a pair's line: its two records, its score and its rule. Threads may share it. */
final class LinePieces {
  private static final int REMEMBERED_ENDINGS = 1 << 14;
  private static final int SLOTS_FOR_A_UNION = 128;

  private final Segments segments;
  private final PairFormat format;
  private final Side first;
  private final Side second;

  /** By segment. */
  private final byte[][] afterScores;

  /** Entries are immutable, so a race costs only a repeat. */
  private final Ending[] endings = new Ending[REMEMBERED_ENDINGS];

  private record Ending(int overlap, int union, byte[] text) {}

  LinePieces(Segments segments, PairFormat format, boolean withRule) {
    this.segments = segments;
    this.format = format;
    first = new Side(format.beforeFirstOffice(), format.beforeId('a'));
    second = new Side(format.beforeSecondOffice(), format.beforeId('b'));
    afterScores =
        segments.all().stream()
            .map(it -> format.afterScore(withRule ? it.rule() : null).getBytes(UTF_8))
            .toArray(byte[][]::new);
  }

  Segments segments() {
    return segments;
  }

  /** Whether a line may have quotes although most have none. It reads every id. */
  boolean mayQuoteRarely() {
    return (format == PairFormat.CSV || format == PairFormat.GUARDED)
        && segments.all().stream().anyMatch(this::hasQuotedId);
  }

  private boolean hasQuotedId(LiveSegment home) {
    return IntStream.range(0, home.records().size())
        .parallel()
        .filter(home::isLive)
        .mapToObj(own -> StoredIds.utf8(home.records().storedId(own)))
        .anyMatch(
            id ->
                !format.isOwnCell(id, 0, id.length)
                    && format.cell(new String(id, UTF_8)).startsWith("\""));
  }

  Side first() {
    return first;
  }

  Side second() {
    return second;
  }

  byte[] afterScore(LiveSegment home) {
    return afterScores[home.place()];
  }

  byte[] ending(int overlap, int union) {
    int slot = (union * SLOTS_FOR_A_UNION - overlap) & (REMEMBERED_ENDINGS - 1);
    Ending ending = endings[slot];
    if (ending == null || ending.overlap() != overlap || ending.union() != union) {
      ending = new Ending(overlap, union, format.ending(new Score(overlap, union)).getBytes(UTF_8));
      endings[slot] = ending;
    }
    return ending.text();
  }

  final class Side {
    /** By segment and office. */
    private final byte[][][] beforeIds;

    private Side(String beforeOffice, String afterOffice) {
      Map<String, byte[]> byOffice = new HashMap<>();
      Function<String, byte[]> piece =
          office -> (beforeOffice + format.cell(office) + afterOffice).getBytes(UTF_8);
      beforeIds =
          segments.all().stream()
              .map(
                  it ->
                      it.records().offices().stream()
                          .map(office -> byOffice.computeIfAbsent(office, piece))
                          .toArray(byte[][]::new))
              .toArray(byte[][][]::new);
    }

    byte[] of(int record) {
      Lines piece = new Lines(0);
      append(segments.ofRecord(record), record, piece);
      return piece.toBytes();
    }

    byte[] quoted(int record) {
      LiveSegment home = segments.ofRecord(record);
      int own = record - home.firstRecord();
      String id = new String(StoredIds.utf8(home.records().storedId(own)), UTF_8);
      Lines piece = new Lines(0);
      piece.append(beforeIds[home.place()][home.records().officeNumber(own)]);
      piece.append(format.quotedCell(id).getBytes(UTF_8));
      return piece.toBytes();
    }

    void append(LiveSegment home, int record, Lines lines) {
      int own = record - home.firstRecord();
      lines.append(beforeIds[home.place()][home.records().officeNumber(own)]);
      byte[] stored = home.records().storedId(own);
      byte[] id = StoredIds.utf8(stored);
      // A packed id is a UUID, which needs no quotes.
      boolean plain =
          id.length == stored.length
              ? format.isOwnCell(id, 0, id.length)
              : format != PairFormat.SPREADSHEET;
      lines.append(plain ? id : format.cell(new String(id, UTF_8)).getBytes(UTF_8));
    }
  }
}
