package nearjoin.verdicts.model;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.Blocks;
import nearjoin.results.Score;
import nearjoin.results.blocks.Block;
import nearjoin.results.blocks.TokenSets;
import nearjoin.results.query.Result;
import nearjoin.results.segment.LiveSegment;

/**
 * Exactly which of a cluster's records are pairs, by their places among {@link
 * SubjectHistory#names}. As in a result, a block's pairs follow from its members' differences, so
 * the size does not grow with their number. Tokens are only numbered, and no word is kept.
 */
final class PairGraph {
  private final Threshold threshold;
  private final long[] listed;
  private final Map<Integer, Member> members = new HashMap<>();
  private final List<TokenSets> blocks = new ArrayList<>();

  private record Member(int block, int number) {}

  PairGraph(byte[] encoded) {
    ByteReader in = new ByteReader(encoded);
    threshold = new Threshold(in.smallNumber(), in.smallNumber());
    listed = in.ascending();
    for (int left = in.count(); left > 0; left--) {
      TokenSets.Builder sets =
          new TokenSets.Builder(
              IntStream.range(0, in.smallNumber()).mapToObj(it -> "pivot " + it).toList());
      for (int number = 0, size = in.count(); number < size; number++) {
        members.put(in.smallNumber(), new Member(blocks.size(), number));
        sets.add(
            Arrays.stream(in.ascending()).mapToInt(Math::toIntExact).toArray(),
            in.list(() -> "extra " + in.smallNumber()));
      }
      blocks.add(sets.build());
    }
  }

  static byte[] encode(Occurrence cluster) {
    Result result = cluster.run().result();
    int[] records = cluster.subject().judged();
    PartnerLists lists = new PartnerLists(MemberList.inStoredOrder(cluster.names()));
    Map<Integer, Integer> places = new HashMap<>();
    Map<Integer, List<Integer>> byBlock = new TreeMap<>();
    for (int record : records) {
      places.put(record, lists.placeOf(cluster.run().name(record)));
      byBlock.computeIfAbsent(result.blockOf(record), _ -> new ArrayList<>()).add(record);
    }
    byBlock.remove(Blocks.NONE);
    LongArrayList listed = new LongArrayList();
    result.forEachListedAround(
        records[0],
        (a, b, _, _) -> {
          Integer one = places.get(a);
          Integer other = places.get(b);
          if (one != null && other != null) {
            listed.add(numberOf(one, other));
          }
        });
    LiveSegment home = result.segments().ofRecord(records[0]);
    Threshold threshold = home.manifest().threshold();
    ByteWriter out = new ByteWriter().number(threshold.p()).number(threshold.q());
    out.ascending(Arrays.stream(listed.toArray()).sorted().toArray()).number(byBlock.size());
    byBlock.forEach(
        (number, own) -> {
          Block block = home.block(number - home.firstBlock()).block();
          Map<String, Integer> extras = new HashMap<>();
          out.number(block.sets().pivot().size()).number(own.size());
          for (int record : own) {
            int member = block.memberOf(record - home.firstRecord());
            out.number(lists.placeOf(cluster.run().name(record)))
                .ascending(Arrays.stream(block.sets().missing(member)).asLongStream().toArray())
                .list(
                    block.sets().extra(member),
                    it -> out.number(extras.computeIfAbsent(it, _ -> extras.size())));
          }
        });
    return out.toBytes();
  }

  /** Takes records of two offices. */
  boolean pairs(int a, int b) {
    Member one = members.get(a);
    Member other = members.get(b);
    if (one == null || other == null || one.block() != other.block()) {
      return Arrays.binarySearch(listed, numberOf(a, b)) >= 0;
    }
    Score score = blocks.get(one.block()).score(one.number(), other.number());
    return threshold.isMetBy(score.overlap(), score.union());
  }

  private static long numberOf(int a, int b) {
    return ((long) Math.min(a, b) << Integer.SIZE) | Math.max(a, b);
  }
}
