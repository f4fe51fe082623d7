package nearjoin.suggest.pairs;

import static nearjoin.records.roles.ColumnRole.NAME;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import nearjoin.records.roles.ColumnRole;

/**
 * Compares an office's records with the probes that agree with them in a key, and keeps a bounded
 * sample of those pairs. It is a priority sample: a pair is likelier to be kept if it is much
 * alike, or alike in an unusual pattern of roles, and the weights keep every sum unbiased. If some
 * pattern of strangers were missing, a rule that finds them would look right.
 */
public final class PairScan {
  /**
   * The powers of e by which a pair's importance grows with a name, or another role, that agrees.
   */
  private static final double FOR_A_NAME = 5;

  private static final double FOR_A_ROLE = 1.5;
  private static final double AT_MOST = 7;

  /** And it falls with this power of how often its pattern has come up. */
  private static final double FOR_A_REPEAT = -0.7;

  /** A pattern tells so many degrees of likeness apart, beside equality. */
  private static final double DEGREES_OF_A_NAME = 6;

  private static final double DEGREES_OF_A_ROLE = 2;

  private record Kept(
      int probe, String id, Likeness likeness, double importance, double priority) {}

  private final List<Sketch> probes;
  private final List<Integer> keys;
  private final List<ColumnRole> roles;
  private final int room;
  private final SplittableRandom random;
  private final LongIntHashMap patterns = new LongIntHashMap();
  private final LongObjectHashMap<IntArrayList> probesByValue = new LongObjectHashMap<>();
  private final PriorityQueue<Kept> kept =
      new PriorityQueue<>(Comparator.comparingDouble(Kept::priority));

  /**
   * @param own ascending: the probes that came from this office, and so have no partner in it
   * @param room the most pairs to keep
   */
  public PairScan(
      List<Sketch> probes,
      long[] own,
      List<Integer> keys,
      List<ColumnRole> roles,
      int room,
      long seed) {
    this.probes = probes;
    this.keys = keys;
    this.roles = roles;
    this.room = room;
    random = new SplittableRandom(seed);
    for (int probe = 0; probe < probes.size(); probe++) {
      for (int key : keys) {
        long value = probes.get(probe).valueOf(key);
        if (value != 0 && Arrays.binarySearch(own, probe) < 0) {
          if (!probesByValue.containsKey(value)) {
            probesByValue.put(value, new IntArrayList(1));
          }
          probesByValue.get(value).add(probe);
        }
      }
    }
  }

  public void add(String id, Sketch record) {
    var agreeing = new BitSet();
    for (int key : keys) {
      IntArrayList some = probesByValue.get(record.valueOf(key));
      for (int at = 0; some != null && at < some.size(); at++) {
        agreeing.set(some.get(at));
      }
    }
    agreeing.stream().forEach(probe -> offer(probe, id, Likeness.of(probes.get(probe), record)));
  }

  public List<SampledPair> finish() {
    double bar = kept.size() > room ? kept.remove().priority() : 0;
    return kept.stream()
        .map(
            it ->
                new SampledPair(
                    it.probe(), it.id(), it.likeness(), (float) Math.max(1, bar / it.importance())))
        .toList();
  }

  private void offer(int probe, String id, Likeness likeness) {
    double importance = importanceOf(likeness);
    double priority = importance / (1 - random.nextDouble());
    if (kept.size() <= room || priority > kept.element().priority()) {
      kept.add(new Kept(probe, id, likeness, importance, priority));
      if (kept.size() > room + 1) {
        kept.remove();
      }
    }
  }

  private double importanceOf(Likeness pair) {
    double alike = 0;
    long pattern = 0;
    for (int role = 0; role < roles.size(); role++) {
      double similarity = pair.similarity(role);
      boolean name = roles.get(role) == NAME;
      alike += name ? FOR_A_NAME * similarity : FOR_A_ROLE * similarity * similarity;
      pattern =
          8 * pattern
              + (pair.agreeIn(role)
                  ? 7
                  : (int) (similarity * (name ? DEGREES_OF_A_NAME : DEGREES_OF_A_ROLE)));
    }
    return Math.exp(Math.min(AT_MOST, alike)) * Math.pow(patterns.addTo(pattern, 1), FOR_A_REPEAT);
  }
}
