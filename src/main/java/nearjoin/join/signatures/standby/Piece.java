package nearjoin.join.signatures.standby;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.shared.Packing;
import nearjoin.join.signatures.messages.Versioned;
import nearjoin.join.signatures.plan.Plan;

/**
 * The next bytes of a file of the last {@link Offer}. A file that gets them at 0 begins again.
 *
 * @param file its index in the offer. The manifest follows the last, and its end commits the copy
 * @param coded whether the content is in the {@link RowCode}, or else only packed
 */
@SuppressWarnings("ArrayRecordComponent")
record Piece(long ticket, int file, long position, boolean coded, byte[] content) {
  static Piece plain(long ticket, int file, long position, byte[] bytes) {
    return new Piece(
        ticket, file, position, false, Packing.pack(true, new ByteWriter().raw(bytes)));
  }

  byte[] bytes(Plan plan) {
    if (coded) {
      return RowCode.decode(plan, content);
    }
    ByteReader in = Packing.unpack(true, content);
    return in.raw(in.remaining());
  }

  byte[] encode() {
    ByteWriter out = Versioned.writer(1).fixed(ticket, Long.BYTES).number(file).number(position);
    return out.flag(coded).raw(content).toBytes();
  }

  static Piece decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, Piece.class);
    return new Piece(
        in.fixed(Long.BYTES), in.smallNumber(), in.number(), in.flag(), in.raw(in.remaining()));
  }
}
