package nearjoin.join.signatures.standby;

import java.util.List;
import java.util.function.Supplier;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.shared.Packing;
import nearjoin.join.signatures.messages.Versioned;
import nearjoin.join.signatures.plan.Plan;

/**
 * The next bytes of a file of the last {@link Offer}. A file that gets them at 0 begins again.
 *
 * @param file its index in the offer. The manifest follows the last, and its end commits the copy
 */
@SuppressWarnings("ArrayRecordComponent")
record Piece(long ticket, int file, long position, Code code, byte[] content) {
  /** They are sent by their places. */
  enum Code {
    PACKED,
    /** See {@link RowCode}. */
    ROWS,
    /** See {@link ManifestPatch}. */
    PATCH
  }

  static Piece plain(long ticket, int file, long position, byte[] bytes) {
    return new Piece(
        ticket, file, position, Code.PACKED, Packing.pack(true, new ByteWriter().raw(bytes)));
  }

  byte[] bytes(Plan plan, Supplier<byte[]> heldManifest) {
    return switch (code) {
      case PACKED -> {
        ByteReader in = Packing.unpack(true, content);
        yield in.raw(in.remaining());
      }
      case ROWS -> RowCode.decode(plan, content);
      case PATCH -> ManifestPatch.apply(heldManifest.get(), content);
    };
  }

  byte[] encode() {
    ByteWriter out = Versioned.writer(1).fixed(ticket, Long.BYTES).number(file).number(position);
    return out.number(List.of(Code.values()).indexOf(code)).raw(content).toBytes();
  }

  static Piece decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, Piece.class);
    return new Piece(
        in.fixed(Long.BYTES),
        in.smallNumber(),
        in.number(),
        Code.values()[in.below(Code.values().length)],
        in.raw(in.remaining()));
  }
}
