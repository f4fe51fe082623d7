package nearjoin.join.signatures.standby;

import java.util.List;
import java.util.regex.Pattern;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.shared.Packing;
import nearjoin.join.signatures.messages.Versioned;

/**
 * A state that a head has committed. The standby answers with what it has of each file that it does
 * not have just so.
 */
record Offer(long ticket, long manifestHash, int manifestBytes, List<Prefix> files) {
  private static final Pattern NAME = Pattern.compile("[a-z0-9-]+(/[a-z0-9-]+)?");

  /**
   * The first bytes of a file.
   *
   * @param name its path in the cell's folder
   * @param hash see {@link PrefixHashes}
   */
  record Prefix(String name, long bytes, long hash) {
    Prefix {
      if (!NAME.matcher(name).matches() || bytes < 0) {
        throw ByteReader.malformed("a file that no cell has");
      }
    }
  }

  long bytes() {
    return manifestBytes + files.stream().mapToLong(Prefix::bytes).sum();
  }

  byte[] encode() {
    ByteWriter out = Versioned.writer(1).fixed(ticket, Long.BYTES).fixed(manifestHash, Long.BYTES);
    return out.number(manifestBytes).raw(encodeFiles(files)).toBytes();
  }

  static Offer decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, Offer.class);
    return new Offer(
        in.fixed(Long.BYTES),
        in.fixed(Long.BYTES),
        in.smallNumber(),
        decodeFiles(in.raw(in.remaining())));
  }

  static byte[] encodeFiles(List<Prefix> files) {
    ByteWriter out = new ByteWriter();
    out.list(files, it -> out.text(it.name()).number(it.bytes()).fixed(it.hash(), Long.BYTES));
    return Packing.pack(true, out);
  }

  static List<Prefix> decodeFiles(byte[] message) {
    ByteReader in = Packing.unpack(true, message);
    return in.list(() -> new Prefix(in.text(), in.number(), in.fixed(Long.BYTES)));
  }
}
