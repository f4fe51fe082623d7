package nearjoin.join.signatures.messages;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.plan.OwnerCapacity;

/** An office's account of its link and machine. The request for it is empty. */
public record CapacityReport(OwnerCapacity capacity) {
  public byte[] encode() {
    ByteWriter out =
        Versioned.writer(1).text(capacity.office()).number(capacity.linkBitsPerSecond());
    return out.number(capacity.cores())
        .number(capacity.memoryBytes())
        .number(capacity.diskBytes())
        .toBytes();
  }

  public static CapacityReport decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, CapacityReport.class);
    return new CapacityReport(
        new OwnerCapacity(in.text(), in.number(), in.smallNumber(), in.number(), in.number()));
  }
}
