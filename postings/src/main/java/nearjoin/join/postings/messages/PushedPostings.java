package nearjoin.join.postings.messages;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.CountedKeys;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.codec.RangeEncoder;
import nearjoin.join.postings.filters.Posting;
import nearjoin.join.postings.filters.RefinementLevels;
import nearjoin.join.postings.order.TokenOrder;

/** Other offices' postings, by key, on their way to the office that has most of each token. */
public record PushedPostings(SortedMap<Integer, List<Posting>> byKey) {
  public PushedPostings() {
    this(new TreeMap<>());
  }

  public void add(int key, Posting posting) {
    byKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(posting);
  }

  public CountAndChecksum tally() {
    CountAndChecksum tally = new CountAndChecksum();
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
              guest ->
                  code.write(postings, order.tier(shard, key), RefinementLevels.COUNTED, guest));
        });
    return new ByteWriter().bytes(keys.finish()).bytes(postings.finish()).toBytes();
  }

  /** The guests of several encoded lists together. */
  public static PushedPostings decode(List<byte[]> lists, TokenOrder order, int shard) {
    PushedPostings guests = new PushedPostings();
    lists.forEach(bytes -> guests.addAll(bytes, order, shard));
    return guests;
  }

  public static PostingCode code(TokenOrder order) {
    return new PostingCode(
        order.bounds(), new RefinementStep(RefinementLevels.GUEST, RefinementStep.NO_GUESS));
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
        add(keys.key(), code.read(postings, tier, RefinementLevels.COUNTED, Posting.UNKNOWN));
      }
    }
  }
}
