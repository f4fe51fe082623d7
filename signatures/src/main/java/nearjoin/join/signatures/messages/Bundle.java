package nearjoin.join.signatures.messages;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.shared.Packing;
import nearjoin.records.tokens.Rule;

/**
 * Requests of one route in one message, each for another slot; or the answers to the first of them.
 */
public record Bundle(List<Bundle.Item> items) {
  /** Short messages of one kind repeat each other's fields. Long ones are coded already. */
  private static final int MOST_PACKED_BYTES = 4 << 10;

  /** A slot's request, or its answer. */
  public record Item(int slot, byte[] message) {}

  public byte[] encode() {
    ByteWriter plain = new ByteWriter();
    plain.list(items, item -> plain.number(item.slot()).bytes(item.message()));
    byte[] body = Packing.pack(items.size() > 1 && plain.size() <= MOST_PACKED_BYTES, plain);
    boolean packed = body.length < plain.size();
    return Versioned.writer(1).flag(packed).raw(packed ? body : plain.toBytes()).toBytes();
  }

  public static Bundle decode(byte[] message) {
    ByteReader whole = Versioned.reader(message, 1, Bundle.class);
    ByteReader in = Packing.unpack(whole.flag(), whole.raw(whole.remaining()));
    return new Bundle(in.list(() -> new Item(in.below(Rule.MOST), in.bytes())));
  }
}
