package nearjoin.results.update;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.results.RecordRef;
import nearjoin.results.ResultHeap;
import nearjoin.results.format.PagedFile;
import nearjoin.results.query.ClusterFilter;
import nearjoin.results.query.Result;
import nearjoin.results.segment.Graph;
import nearjoin.results.segment.GraphLoader;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.Manifest;
import nearjoin.results.segment.Totals;

/**
 * The records and clusters that a result marks as new, though they are as they were the night
 * before. Births are inherited from the last run, so a change that a rerun saw leaves its mark even
 * if it is undone. The leader finds these, and every voter rewrites them alike.
 *
 * <p>A rerun is compared with an older night than the next night will be. So it gives them the next
 * generation's birth: they are not new in it, and the next run compares them again.
 *
 * <p>The bytes are the birth, and then both sets as ascending numbers of the result's records.
 */
public final class Redating {
  private final int birth;
  private final BitSet records = new BitSet();

  /** Every record of each cluster. */
  private final BitSet clusters = new BitSet();

  private Redating(int birth) {
    this.birth = birth;
  }

  /** Both results are of one rule. The judge compares with the night before. */
  public static Redating of(
      Result result, Result nightBefore, Renaming.Judge judge, boolean rerun) {
    // Applying it takes one generation.
    Redating redating = new Redating(rerun ? result.segments().manifest().generation() + 2 : 0);
    for (LiveSegment segment : result.segments().all()) {
      BitSet fresh = segment.live().toBitSet();
      ClusterFilter.fresh().narrow(result.segments(), segment, fresh);
      IntIntHashMap before = unchanged(result, segment, fresh, nightBefore, judge);
      for (int cluster : fresh.stream().toArray()) {
        int[] members = membersOf(segment, cluster);
        boolean same = wereOneCluster(members, before, nightBefore);
        for (int member : members) {
          if (same) {
            redating.clusters.set(member);
          }
          // A cluster is as young as its youngest record, so a later birth would hide a change.
          if ((same || !rerun) && before.containsKey(member) && result.isFresh(member)) {
            redating.records.set(member);
          }
        }
      }
    }
    return redating;
  }

  public static Redating decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    Redating redating = new Redating(in.smallNumber());
    Arrays.stream(in.ascending()).forEach(it -> redating.records.set(Math.toIntExact(it)));
    Arrays.stream(in.ascending()).forEach(it -> redating.clusters.set(Math.toIntExact(it)));
    return redating;
  }

  public byte[] encode() {
    return new ByteWriter()
        .number(birth)
        .ascending(records.stream().asLongStream().toArray())
        .ascending(clusters.stream().asLongStream().toArray())
        .toBytes();
  }

  public boolean isEmpty() {
    return records.isEmpty() && clusters.isEmpty();
  }

  /** The same pairs with the right births. It holds one segment on the heap at a time. */
  public Result applyTo(Result result, Function<byte[], PagedFile> files) {
    Manifest old = result.segments().manifest();
    Totals totals = new Totals();
    totals.add(old.totals());
    ManifestEditor editor =
        new ManifestEditor(result.segments(), UpdateOptions.amending(old), totals, files);
    BitSet named = (BitSet) records.clone();
    named.or(clusters);
    for (LiveSegment segment : result.segments().all()) {
      int first = segment.firstRecord();
      BitSet here = named.get(first, first + segment.records().size());
      Footprint touched = new Footprint(result, here.stream().map(it -> first + it));
      ResultHeap.OF_THIS_NODE.require(touched.bytes(), "The clusters that the run changes");
      GraphLoader loader = new GraphLoader(result.segments(), touched.clusters());
      Graph graph = loader.graph();
      int[] numbers = loader.numbersInResult();
      Arrays.setAll(graph.births(), at -> records.get(numbers[at]) ? birth : graph.births()[at]);
      Arrays.setAll(
          graph.clusterBirths(),
          at -> clusters.get(numbers[at]) ? birth : graph.clusterBirths()[at]);
      editor.remove(touched.clusters());
      editor.add(graph);
    }
    return editor.finish();
  }

  /** For each record of some clusters that has the tokens of the night before, its number then. */
  private static IntIntHashMap unchanged(
      Result result,
      LiveSegment segment,
      BitSet clusters,
      Result nightBefore,
      Renaming.Judge judge) {
    IntIntHashMap before = new IntIntHashMap();
    Map<String, Long> lastSurviving = new HashMap<>();
    Map<Renaming, int[]> renamed = new HashMap<>();
    for (int cluster : clusters.stream().toArray()) {
      for (int record : membersOf(segment, cluster)) {
        RecordRef now = result.records().ref(record);
        OptionalInt old = nightBefore.records().withId(now.office(), now.id());
        if (old.isEmpty()
            || nightBefore.records().sequence(old.getAsInt())
                > lastSurviving.computeIfAbsent(now.office(), judge::lastSurviving)) {
          continue;
        }
        if (nightBefore.records().sequence(old.getAsInt()) == now.sequence()) {
          before.put(record, old.getAsInt());
        } else {
          renamed.put(new Renaming(now.office(), now.id()), new int[] {record, old.getAsInt()});
        }
      }
    }
    Set<Renaming> same = renamed.isEmpty() ? Set.of() : judge.unchanged(renamed.keySet());
    renamed.forEach(
        (renaming, numbers) -> {
          if (same.contains(renaming)) {
            before.put(numbers[0], numbers[1]);
          }
        });
    return before;
  }

  private static boolean wereOneCluster(int[] members, IntIntHashMap before, Result nightBefore) {
    if (!Arrays.stream(members).allMatch(before::containsKey)) {
      return false;
    }
    int[] old = Arrays.stream(members).map(before::get).sorted().toArray();
    LiveSegment home = nightBefore.segments().ofRecord(old[0]);
    int cluster = home.clusters().of(old[0] - home.firstRecord());
    // The sizes first, as one large cluster may have fallen into many small ones.
    return home.clusters().size(cluster) == old.length
        && Arrays.equals(old, membersOf(home, cluster));
  }

  private static int[] membersOf(LiveSegment segment, int cluster) {
    return Arrays.stream(segment.clusters().members(cluster))
        .map(member -> segment.firstRecord() + member)
        .toArray();
  }
}
