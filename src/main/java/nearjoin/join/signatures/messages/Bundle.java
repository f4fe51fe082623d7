package nearjoin.join.signatures.messages;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.tokens.Rule;

/**
 * Requests of one route in one message, each for another slot; or the answers to the first of them.
 */
public record Bundle(List<Bundle.Item> items) {
  /** A slot's request, or its answer. */
  public record Item(int slot, byte[] message) {}

  public byte[] encode() {
    ByteWriter out = Versioned.writer(1);
    return out.list(items, item -> out.number(item.slot()).bytes(item.message())).toBytes();
  }

  public static Bundle decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, Bundle.class);
    return new Bundle(in.list(() -> new Item(in.below(Rule.MOST), in.bytes())));
  }
}
