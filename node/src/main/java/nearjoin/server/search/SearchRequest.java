package nearjoin.server.search;

import com.carrotsearch.hppc.LongArrayList;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.Position;

/**
 * A voter's question to an office. Its bytes are a version, and then the fields in order.
 *
 * @param result the digest of the result
 * @param most how many records are wanted
 * @param matched empty unless the office has asked for it: see {@link #pack}
 * @param rewritten likewise
 */
public record SearchRequest(
    String result,
    Position cutoff,
    SearchWords words,
    int most,
    byte[] matched,
    List<Rewritten> rewritten) {
  public static final Route ROUTE = new Route(118, "review");

  /** The words of version 1 have one reading. */
  private static final int VERSION = 2;

  /**
   * A record that was written again after the version that names it, and the cutoff to read it at.
   */
  public record Rewritten(int place, String id, Position cutoff) {}

  public SearchRequest(String result, Position cutoff, SearchWords words, int most) {
    this(result, cutoff, words, most, new byte[0], List.of());
  }

  /** Takes a sequence number for each place, or 0 for a place that is not to be searched. */
  public SearchRequest withMatched(LongStream versions) {
    return new SearchRequest(result, cutoff, words, most, pack(versions), List.of());
  }

  public SearchRequest withRewritten(List<Rewritten> records) {
    return new SearchRequest(result, cutoff, words, most, new byte[0], records);
  }

  public SearchAnswer ask(Transport transport, String office, Duration patience)
      throws InterruptedException {
    return SearchAnswer.decode(transport.call(office, ROUTE, encode(), patience));
  }

  byte[] encode() {
    boolean readsAlike = words.readings().size() == 1;
    ByteWriter out = cutoff.write(new ByteWriter().oneByte(readsAlike ? 1 : VERSION).text(result));
    if (!readsAlike) {
      out.number(words.readings().size());
    }
    words.readings().forEach(it -> out.list(it, out::text));
    out.number(most).bytes(matched);
    return out.list(rewritten, it -> it.cutoff.write(out.number(it.place).text(it.id))).toBytes();
  }

  static SearchRequest decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    int version = in.oneByte();
    if (version != 1 && version != VERSION) {
      throw new NearjoinException(
          ErrorCode.UNSUPPORTED_VERSION, "This search is of a later release.");
    }
    return new SearchRequest(
        in.text(),
        Position.read(in),
        readWords(in, version),
        in.smallNumber(),
        in.bytes(),
        in.list(() -> new Rewritten(in.smallNumber(), in.text(), Position.read(in))));
  }

  private static SearchWords readWords(ByteReader in, int version) {
    return new SearchWords(
        version == 1 ? List.of(in.list(in::text)) : in.list(() -> in.list(in::text)));
  }

  long[] versions() {
    LongArrayList versions = new LongArrayList();
    try (InputStream packed = new InflaterInputStream(new ByteArrayInputStream(matched))) {
      ByteReader in = new ByteReader(packed.readAllBytes());
      for (long last = 0; in.remaining() > 0; ) {
        long code = in.number();
        last = code == 0 ? last : code == 1 ? in.number() : last + code - 1;
        versions.add(code == 0 ? 0 : last);
      }
    } catch (IOException e) {
      throw ByteReader.malformed("a list of matched records that does not unpack");
    }
    return versions.toArray();
  }

  /** In a zlib stream, for each place: 0 for none, 1 and the number, or 1 more than its rise. */
  private static byte[] pack(LongStream versions) {
    ByteWriter out = new ByteWriter();
    long[] last = {0};
    versions.forEachOrdered(
        version -> {
          if (version == 0) {
            out.number(0);
            return;
          } else if (version > last[0]) {
            out.number(1 + version - last[0]);
          } else {
            out.number(1).number(version);
          }
          last[0] = version;
        });
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (Deflater codes = new Deflater()) {
      // Gaps do not repeat, so a search for matches would only cost time and bytes.
      codes.setStrategy(Deflater.HUFFMAN_ONLY);
      try (OutputStream zlib = new DeflaterOutputStream(packed, codes)) {
        zlib.write(out.toBytes());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }
}
