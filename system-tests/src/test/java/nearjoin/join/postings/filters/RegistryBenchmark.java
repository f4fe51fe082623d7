package nearjoin.join.postings.filters;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import nearjoin.join.postings.filters.ListRun.Figure;
import nearjoin.lab.workload.Profile;
import nearjoin.records.tokens.Threshold;

/**
 * What the lists of one of the registry's 150 shards cost, in a first run and in a night that adds
 * 1.25%. The arguments are a profile, the number of records to generate, and then for each
 * projection how many times as many records it is for. It leaves out the tokens that the order does
 * not list, whose lists stay short.
 *
 * <p>The projection {@code new-word=N} is instead of one list: that of a word which the order has
 * never seen, and N new records have.
 */
final class RegistryBenchmark {
  private static final String NEW_WORD = "new-word=";
  private static final long SEED = 6001;
  private static final Bounds BOUNDS = new Bounds(Threshold.DEFAULT);

  private RegistryBenchmark() {}

  public static void main(String[] arguments) {
    Profile profile = Profile.valueOf(arguments[0].toUpperCase(Locale.ROOT).replace('-', '_'));
    long records = Long.parseLong(arguments[1]);
    Prefixes prefixes = new Prefixes(profile, Math.toIntExact(records), SEED);
    for (String projection : Arrays.copyOfRange(arguments, 2, arguments.length)) {
      CompletableFuture.runAsync(() -> project(prefixes, records, projection), oneThread()).join();
    }
  }

  private static void project(Prefixes prefixes, long records, String projection) {
    if (projection.startsWith(NEW_WORD)) {
      int length = Integer.parseInt(projection.substring(NEW_WORD.length()));
      PooledList list = PooledList.ofNewWord(prefixes, length, BOUNDS);
      ListRun run = new ListRun(list, BOUNDS, new int[list.length()]);
      System.out.printf("%nA new word: %s%n", run.figures);
    } else {
      int pooled = Integer.parseInt(projection);
      System.out.printf("%n%,d records%n", records * pooled);
      report(PooledList.sample(prefixes, pooled, BOUNDS));
    }
  }

  /** Parallel streams that start here stay here, so the thread's clock counts all their work. */
  private static ForkJoinPool oneThread() {
    var threads = ForkJoinPool.defaultForkJoinWorkerThreadFactory;
    return new ForkJoinPool(1, threads, null, false, 1, 1, 1, _ -> true, 1, TimeUnit.MINUTES);
  }

  private static void report(List<PooledList> lists) {
    Map<Figure, Double> first = new EnumMap<>(Figure.class);
    Map<Figure, Double> night = new EnumMap<>(Figure.class);
    for (PooledList list : lists) {
      int[] levels = new int[list.length()];
      add(list, levels, first);
      list.isNight = true;
      add(list, levels, night);
    }
    System.out.printf("%-14s %12s %12s%n", "In a shard", "First run", "A night");
    for (Figure figure : Figure.values()) {
      System.out.printf(
          "%-14s %12.3g %12.3g%n",
          figure, first.getOrDefault(figure, 0.0), night.getOrDefault(figure, 0.0));
    }
  }

  private static void add(PooledList list, int[] levels, Map<Figure, Double> totals) {
    double share = list.weight / Prefixes.SHARDS;
    new ListRun(list, BOUNDS, levels)
        .figures.forEach((figure, amount) -> totals.merge(figure, share * amount, Double::sum));
  }
}
