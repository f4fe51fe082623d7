package nearjoin.join.signatures.slices;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.cell.storage.Checkpoint;
import nearjoin.join.signatures.signature.SignatureList;

/** Has a slice make a segment of an office's rows, and sync it. */
public record SegmentOrder(String office, long number, Content content) {
  /** Where the rows come from. A byte tells the kinds apart, in their order here. */
  public sealed interface Content {}

  /** A batch as its office has coded it, whose rows take the ids from this one on. */
  public record Coded(long firstId, byte[] born) implements Content {}

  /** Rows of a cell that was whole. The ids ascend. */
  public record Plain(long[] ids, SignatureList signatures) implements Content {}

  /** Another hub's copy, with that hub's ticket. */
  public record Copied(String hub, long ticket, Checkpoint checkpoint) implements Content {}

  /** Segments that the slice holds, in the order of their ids, without some ascending ids. */
  public record Merged(List<Checkpoint> parts, long[] dead) implements Content {}

  /** The answer. */
  public record Made(Checkpoint checkpoint, int rows) {
    public byte[] encode() {
      ByteWriter out = new ByteWriter();
      checkpoint.write(out);
      return out.number(rows).toBytes();
    }

    public static Made decode(byte[] message) {
      ByteReader in = new ByteReader(message);
      return new Made(Checkpoint.read(in), in.smallNumber());
    }
  }

  public void write(ByteWriter out) {
    out.text(office).number(number);
    switch (content) {
      case Coded it -> out.oneByte(0).number(it.firstId()).bytes(it.born());
      case Plain it -> PlainRows.write(it.signatures(), out.oneByte(1).ascending(it.ids()));
      case Copied it -> it.checkpoint().write(out.oneByte(2).text(it.hub()).number(it.ticket()));
      case Merged it ->
          out.oneByte(3).list(it.parts(), part -> part.write(out)).ascending(it.dead());
    }
  }

  public static SegmentOrder read(ByteReader in) {
    return new SegmentOrder(
        in.text(),
        in.number(),
        switch (in.below(4)) {
          case 0 -> new Coded(in.number(), in.bytes());
          case 1 -> new Plain(in.ascending(), PlainRows.read(in));
          case 2 -> new Copied(in.text(), in.number(), Checkpoint.read(in));
          default -> new Merged(in.list(() -> Checkpoint.read(in)), in.ascending());
        });
  }
}
