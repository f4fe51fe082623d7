package nearjoin.join.postings.owner;

import java.util.function.Consumer;
import java.util.function.Predicate;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.postings.messages.PostingCode;

/**
 * What one list's postings have revealed, so that no later night asks for it again. A cursor.
 *
 * <pre>
 * band: lead  length  {@link Row}...          (greatest lead first; rows in any order)
 * </pre>
 *
 * Most postings have too small a lead to match any of a night's few new ones. Their bands are
 * carried from night to night as bytes, and never decoded.
 */
final class Bands {
  /** The lead after the last band: smaller than any. */
  static final int END = Integer.MIN_VALUE;

  private final ByteReader in;
  private int lead;

  Bands(byte[] bands) {
    in = new ByteReader(bands);
    advance();
  }

  static void write(ByteWriter out, int lead, byte[] rows) {
    out.number(PostingCode.zigzag(lead)).bytes(rows);
  }

  /** Of the next band. */
  int lead() {
    return lead;
  }

  /** The next band's rows, undecoded. */
  byte[] take() {
    byte[] rows = in.bytes();
    advance();
    return rows;
  }

  /** Decodes the next band. */
  void take(Consumer<Row> consumer) {
    int bandLead = lead;
    for (ByteReader rows = new ByteReader(take()); rows.remaining() > 0; ) {
      consumer.accept(Row.read(rows, bandLead));
    }
  }

  /** Decodes the bands with this lead or a greater one. */
  void takeDownTo(int leastLead, Consumer<Row> consumer) {
    while (lead != END && lead >= leastLead) {
      take(consumer);
    }
  }

  /** The remaining bands, with only the rows that {@code edit} keeps, as it has changed them. */
  byte[] rewritten(Predicate<Row> edit) {
    ByteWriter out = new ByteWriter();
    while (lead != END) {
      int bandLead = lead;
      ByteWriter band = new ByteWriter();
      take(
          row -> {
            if (edit.test(row)) {
              row.write(band);
            }
          });
      if (band.size() > 0) {
        write(out, bandLead, band.toBytes());
      }
    }
    return out.toBytes();
  }

  private void advance() {
    lead = in.remaining() == 0 ? END : PostingCode.unzigzag(in.smallNumber());
  }
}
