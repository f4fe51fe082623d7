package nearjoin.entities;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import nearjoin.results.Blocks;
import nearjoin.results.Score;
import nearjoin.results.blocks.Block;
import nearjoin.results.segment.Buckets;
import nearjoin.results.segment.LiveSegment;

/**
 * Serves one search through a cluster's pairs, less those judged distinct. It never lists a block's
 * pairs: a member is compared only with those that the search has yet to reach, and nearly all of a
 * block is reached from its first few members.
 */
final class ClusterWalk {
  private final Batch batch;
  private final Separations separations;
  private final LiveSegment home;
  private final int[] members;
  private final int[] names;

  /** The two ends of each listed pair side by side, as places among the members. */
  private final IntArrayList ends = new IntArrayList();

  private final Buckets endsByMember;

  /** By block, the members that may still be unreached. */
  private final Map<Integer, Map<Kind, IntArrayList>> open = new HashMap<>();

  /** What rules out a pair of two members without a look at their tokens. */
  private record Kind(int office, boolean shown, Set<Long> distinctGroups) {
    boolean mayPair(Kind other) {
      return office != other.office
          && (shown || other.shown)
          && Collections.disjoint(distinctGroups, other.distinctGroups);
    }
  }

  ClusterWalk(Batch batch, Separations separations, int cluster) {
    this.batch = batch;
    this.separations = separations;
    home = batch.homeOf(cluster);
    int own = batch.clusters().own(cluster);
    members = home.clusters().members(own);
    names = batch.clusters().names(cluster);
    Exclusions marks = batch.sources().exclusions(home);

    Arrays.stream(members).forEach(a -> marks.sparedAfter(a).forEach(b -> addListed(a, b)));
    if (!marks.isDistinct(own)) {
      home.segment().pairs().forEach(own, own + 1, 0, (a, b, _, _) -> addListed(a, b));
      for (int at = 0; at < members.length; at++) {
        int block = home.segment().blockOf(members[at]);
        if (block != Blocks.NONE) {
          open.computeIfAbsent(block, _ -> new LinkedHashMap<>())
              .computeIfAbsent(kindOf(names[at]), _ -> new IntArrayList())
              .add(at);
        }
      }
    }
    endsByMember = Buckets.of(ends.size(), members.length, ends::get);
  }

  /** Reports the partners of one of its names that are not yet reached, and marks them so. */
  void reachFrom(int name, BitSet reached, IntConsumer sink) {
    int record = batch.record(batch.sources().ruleOf(home), name) - home.firstRecord();
    int at = Arrays.binarySearch(members, record);
    IntConsumer reach =
        partner -> {
          if (!reached.get(partner)
              && separations.shows(name, partner)
              && !separations.parts(name, partner)) {
            reached.set(partner);
            sink.accept(partner);
          }
        };
    for (int end = endsByMember.starts()[at]; end < endsByMember.starts()[at + 1]; end++) {
      reach.accept(names[ends.get(endsByMember.items()[end] ^ 1)]);
    }
    int number = home.segment().blockOf(record);
    Map<Kind, IntArrayList> kinds = open.getOrDefault(number, Map.of());
    if (!kinds.isEmpty()) {
      Block block = home.block(number).block();
      int member = block.memberOf(record);
      Kind own = kindOf(name);
      kinds.forEach(
          (kind, others) -> {
            if (own.mayPair(kind)) {
              compare(block, member, others, reached, reach);
            }
          });
      kinds.values().removeIf(IntArrayList::isEmpty);
    }
  }

  private void compare(
      Block block, int member, IntArrayList others, BitSet reached, IntConsumer reach) {
    int left = 0;
    for (int at = 0; at < others.size(); at++) {
      int other = others.get(at);
      if (!reached.get(names[other])) {
        Score score = block.sets().score(member, block.memberOf(members[other]));
        if (home.manifest().threshold().isMetBy(score.overlap(), score.union())) {
          reach.accept(names[other]);
        }
      }
      if (!reached.get(names[other])) {
        others.set(left++, other);
      }
    }
    others.resize(left);
  }

  private void addListed(int a, int b) {
    ends.add(Arrays.binarySearch(members, a), Arrays.binarySearch(members, b));
  }

  private Kind kindOf(int name) {
    return new Kind(
        batch.names().office(name), separations.shows(name), separations.largeGroupsOf(name));
  }
}
