package nearjoin.join.postings.filters;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The postings of n tokens that are of one field and neighbours in the order. The generator draws
 * its fields apart, so they are like one such token's postings among n times the records.
 */
final class PooledList implements Postings {
  /** A local token's offices are renumbered so that this is its home. */
  static final int HOME = 0;

  private static final int NEW_ONE_IN = 80;
  private static final int LEAST_LISTS = 12;
  private static final int POSTINGS_IN_A_CLASS = 1_000_000;

  /** The lists within a factor of two in length are sampled together. */
  private record Kind(boolean isLocal, int lengthBits) {}

  private record Pool(List<Integer> tokens, long postings) {}

  /** How many of the whole cluster's lists it stands for. */
  final double weight;

  /** Until the night, every posting that is compared is new. */
  boolean isNight;

  private final int[] leads;
  private final int[] sizes;
  private final int[] offices;
  private final long[] lows;
  private final long[] highs;
  private final boolean[] addedAtNight;
  private int length;

  private PooledList(long length, double weight) {
    this.weight = weight;
    int postings = Math.toIntExact(length);
    leads = new int[postings];
    sizes = new int[postings];
    offices = new int[postings];
    lows = new long[postings];
    highs = new long[postings];
    addedAtNight = new boolean[postings];
  }

  /** Some lists of each kind, each of this many tokens. */
  static List<PooledList> sample(Prefixes prefixes, int pooled, Bounds bounds) {
    long[] counts = new long[Prefixes.TOKENS];
    int[] homes = new int[Prefixes.TOKENS];
    int[] atHome = new int[Prefixes.TOKENS];
    for (int office = 0; office < Prefixes.OFFICES; office++) {
      int[] here = prefixes.counts(office);
      for (int token = 0; token < here.length; token++) {
        counts[token] += here[token];
        if (here[token] > atHome[token] && prefixes.isLocal(token)) {
          atHome[token] = here[token];
          homes[token] = office;
        }
      }
    }
    PooledList[] byToken = new PooledList[Prefixes.TOKENS];
    boolean[] wanted = new boolean[Prefixes.TOKENS];
    List<PooledList> lists = new ArrayList<>();
    for (List<Pool> alike : pools(prefixes, counts, pooled).values()) {
      List<Pool> chosen = evenlySpaced(alike);
      double weight = (double) pooled * postings(alike) / postings(chosen);
      for (Pool pool : chosen) {
        PooledList list = new PooledList(pool.postings(), weight);
        lists.add(list);
        for (int token : pool.tokens()) {
          byToken[token] = list;
          wanted[token] = true;
        }
      }
    }
    prefixes.forEach(
        wanted,
        bounds,
        (token, office, record, posting) ->
            byToken[token].add(
                Math.floorMod(office - homes[token], Prefixes.OFFICES),
                (record + office) % NEW_ONE_IN == 0,
                posting));
    return lists;
  }

  /** The list of a word that the order has never seen, and that this many records now have. */
  static PooledList ofNewWord(Prefixes prefixes, int length, Bounds bounds) {
    PooledList list = new PooledList(length, 1);
    for (int office = 0; office < Prefixes.OFFICES; office++) {
      for (Posting posting : prefixes.ofNewWord(office, length / Prefixes.OFFICES, bounds)) {
        list.add(office, false, posting);
      }
    }
    return list;
  }

  private static Map<Kind, List<Pool>> pools(Prefixes prefixes, long[] counts, int pooled) {
    Map<String, List<Integer>> byField =
        IntStream.range(0, counts.length)
            .filter(token -> prefixes.fields[token] != null)
            .boxed()
            .sorted(Comparator.comparingLong(token -> prefixes.precedences[token]))
            .collect(
                Collectors.groupingBy(
                    token -> prefixes.fields[token] + prefixes.isLocal(token),
                    TreeMap::new,
                    Collectors.toList()));
    Map<Kind, List<Pool>> pools =
        new TreeMap<>(Comparator.comparing(Kind::isLocal).thenComparingInt(Kind::lengthBits));
    for (List<Integer> tokens : byField.values()) {
      for (int from = 0; from < tokens.size(); from += pooled) {
        List<Integer> some = tokens.subList(from, Math.min(tokens.size(), from + pooled));
        long postings = some.stream().mapToLong(token -> counts[token]).sum();
        int lengthBits = Long.SIZE - Long.numberOfLeadingZeros(postings);
        Kind kind = new Kind(prefixes.isLocal(some.getFirst()), lengthBits);
        if (postings > 1) {
          pools.computeIfAbsent(kind, _ -> new ArrayList<>()).add(new Pool(some, postings));
        }
      }
    }
    return pools;
  }

  private static List<Pool> evenlySpaced(List<Pool> alike) {
    int length = 2 * Integer.highestOneBit(Math.toIntExact(alike.getFirst().postings()));
    int count = Math.min(alike.size(), Math.max(LEAST_LISTS, POSTINGS_IN_A_CLASS / length));
    return IntStream.range(0, count)
        .mapToObj(i -> alike.get((int) ((i + 0.5) * alike.size() / count)))
        .toList();
  }

  private static long postings(List<Pool> pools) {
    return pools.stream().mapToLong(Pool::postings).sum();
  }

  private void add(int office, boolean atNight, Posting posting) {
    leads[length] = posting.lead();
    sizes[length] = posting.size();
    lows[length] = posting.sketch().low();
    highs[length] = posting.sketch().high();
    offices[length] = office;
    addedAtNight[length++] = atNight;
  }

  int length() {
    return length;
  }

  boolean isAddedAtNight(int handle) {
    return addedAtNight[handle];
  }

  Posting posting(int handle) {
    return new Posting(leads[handle], sizes[handle], new Sketch(lows[handle], highs[handle]));
  }

  @Override
  public int lead(int handle) {
    return leads[handle];
  }

  @Override
  public int size(int handle) {
    return sizes[handle];
  }

  @Override
  public long low(int handle) {
    return lows[handle];
  }

  @Override
  public long high(int handle) {
    return highs[handle];
  }

  @Override
  public int office(int handle) {
    return offices[handle];
  }

  @Override
  public boolean isNew(int handle) {
    return !isNight || addedAtNight[handle];
  }
}
