package nearjoin.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.codec.ByteReader;
import nearjoin.codec.ByteWriter;
import nearjoin.codec.CountedKeys;
import nearjoin.codec.RangeDecoder;
import nearjoin.codec.RangeEncoder;
import nearjoin.filters.Ladder;
import nearjoin.filters.Posting;
import nearjoin.order.TokenOrder;

/** Other offices' postings, by key, on their way to the office that has most of each token. */
public record GuestList(SortedMap<Integer, List<Posting>> byKey) {
  public GuestList() {
    this(new TreeMap<>());
  }

  public void add(int key, Posting posting) {
    byKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(posting);
  }

  public Tally tally() {
    Tally tally = new Tally();
    byKey.forEach((key, guests) -> guests.forEach(guest -> tally.add(key ^ guest.sketch().low())));
    return tally;
  }

  public byte[] encode(TokenOrder order, int shard) {
    CountedKeys.Writer keys = new CountedKeys.Writer(CountedKeys.ONE_CONTEXT);
    RangeEncoder postings = new RangeEncoder();
    PostingCode code = code(order);
    byKey.forEach(
        (key, guests) -> {
          keys.add(key, guests.size());
          guests.forEach(
              guest -> code.write(postings, order.tier(shard, key), Ladder.COUNTED, guest));
        });
    return new ByteWriter().bytes(keys.finish()).bytes(postings.finish()).toBytes();
  }

  /** The guests of several encoded lists together. */
  public static GuestList decode(List<byte[]> lists, TokenOrder order, int shard) {
    GuestList guests = new GuestList();
    lists.forEach(bytes -> guests.addAll(bytes, order, shard));
    return guests;
  }

  public static PostingCode code(TokenOrder order) {
    return new PostingCode(order.bounds(), new Stride(Ladder.GUEST, Stride.NO_GUESS));
  }

  private void addAll(byte[] bytes, TokenOrder order, int shard) {
    ByteReader in = new ByteReader(bytes);
    CountedKeys.Reader keys =
        new CountedKeys.Reader(in.bytes(), order.keyLimit(shard), CountedKeys.ONE_CONTEXT);
    RangeDecoder postings = new RangeDecoder(in.bytes());
    PostingCode code = code(order);
    while (keys.next()) {
      int tier = order.tier(shard, keys.key());
      for (int i = 0; i < keys.count(); i++) {
        add(keys.key(), code.read(postings, tier, Ladder.COUNTED, Posting.UNKNOWN));
      }
    }
  }
}
