package nearjoin.join.postings.order;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.CountedKeys;

/**
 * The tokens of one shard that the sample says something about, each with its {@link Tiers tier}.
 *
 * <p>A <em>local</em> token, such as a town or a notary, is used mostly by one office. It goes near
 * the front, where it uses up slack at almost no cost, as its postings stay at home. Any other is
 * counted <em>home-blind</em>: without the office that uses it most.
 *
 * @param listed ascending slots, each with its tier for a count
 * @param stems ascending slots of local {@link Stems}, each with its breadth for a count
 * @param singleWords how many the sample hit just once, which foretells the size of the census
 * @param singleIdentifiers the same
 */
public record FrequencyTable(byte[] listed, byte[] stems, int singleWords, int singleIdentifiers) {
  private static final int LEAST_ABROAD = 2;
  private static final int LEAST_AT_HOME = 4;
  private static final int HOME_TO_ABROAD = 4;

  /** A guest costs about as much as this many census entries save. */
  private static final int STEM_HOME_TO_ABROAD = 16;

  private record Share(byte[] words, byte[] identifiers, byte[] stems) {}

  public static FrequencyTable count(Layout layout, List<byte[]> samples) {
    List<Share> shares =
        samples.stream()
            .map(ByteReader::new)
            .map(in -> new Share(in.bytes(), in.bytes(), in.bytes()))
            .toList();
    SlotUsage tokens = new SlotUsage();
    SlotUsage stems = new SlotUsage();
    for (Share share : shares) {
      tokens.add(slots(layout, share.words()));
      tokens.add(slots(layout, share.identifiers()));
      stems.add(slots(layout, share.stems()));
    }
    return new FrequencyTable(
        listTokens(layout, tokens),
        listStems(layout, stems),
        shares.stream().mapToInt(share -> tokens.singles(slots(layout, share.words()))).sum(),
        shares.stream()
            .mapToInt(share -> tokens.singles(slots(layout, share.identifiers())))
            .sum());
  }

  private static byte[] listTokens(Layout layout, SlotUsage usage) {
    int[] slots = usage.slots();
    IntUnaryOperator local = slot -> usage.local(slot, HOME_TO_ABROAD);
    int leastLocal = Math.max(LEAST_AT_HOME, leastThatFits(slots, local, layout));
    int leastAbroad = Math.max(LEAST_ABROAD, leastThatFits(slots, usage::abroad, layout));
    CountedKeys.Writer listed = new CountedKeys.Writer(CountedKeys.ONE_CONTEXT);
    for (int slot : slots) {
      if (local.applyAsInt(slot) >= leastLocal) {
        listed.add(slot, Tiers.LOCAL);
      } else if (usage.abroad(slot) >= leastAbroad) {
        listed.add(slot, Tiers.ofCommon(usage.abroad(slot) / leastAbroad));
      }
    }
    return listed.finish();
  }

  private static byte[] listStems(Layout layout, SlotUsage usage) {
    int[] slots = usage.slots();
    IntUnaryOperator local = slot -> usage.local(slot, STEM_HOME_TO_ABROAD);
    int least = Math.max(STEM_HOME_TO_ABROAD, leastThatFits(slots, local, layout));
    CountedKeys.Writer listed = new CountedKeys.Writer(CountedKeys.ONE_CONTEXT);
    for (int slot : slots) {
      if (local.applyAsInt(slot) >= least) {
        listed.add(slot, Stems.breadth((long) local.applyAsInt(slot) * layout.sampleEvery()));
      }
    }
    return listed.finish();
  }

  static CountedKeys.Reader slots(Layout layout, byte[] bytes) {
    return new CountedKeys.Reader(bytes, layout.slotsPerShard(), CountedKeys.ONE_CONTEXT);
  }

  public void write(ByteWriter out) {
    out.bytes(listed).bytes(stems).number(singleWords).number(singleIdentifiers);
  }

  public static FrequencyTable read(ByteReader in) {
    return new FrequencyTable(in.bytes(), in.bytes(), in.smallNumber(), in.smallNumber());
  }

  private static int leastThatFits(int[] slots, IntUnaryOperator count, Layout layout) {
    int[] counts = Arrays.stream(slots).map(count).sorted().toArray();
    int firstLeftOut = counts.length - layout.listedPerShard() - 1;
    return firstLeftOut < 0 ? 0 : counts[firstLeftOut] + 1;
  }
}
