package nearjoin.lab.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.results.PairChecksum;

/**
 * Every cross-office pair of some records that reaches one rule's threshold, found on all cores.
 */
public final class Oracle implements PairSource {
  /** Lists go to the cores in this many interleaved stripes, since neighbours cost alike. */
  private static final int STRIPES = 1 << 14;

  private final String rule;
  private final long ruleFactor;
  private final Corpus corpus;
  private final Bounds bounds;
  private final Summaries summaries;
  private final PrefixIndex index;
  private final Map<Integer, List<String>> idsByBatch = new ConcurrentHashMap<>();

  /** Reads and indexes the records. Batches are read again only to name pairs. */
  public Oracle(List<Batch> batches, MatchSettings settings) {
    rule = settings.rule();
    ruleFactor = PairChecksum.ofRule(rule);
    corpus = Corpus.read(batches, settings, TokenTable::spread);
    bounds = new Bounds(settings.threshold().p(), settings.threshold().q());
    summaries = new Summaries(corpus);
    index = new PrefixIndex(corpus, bounds);
  }

  public int records() {
    return corpus.size();
  }

  @Override
  public PairTally tally() {
    var tallies = new PerThread<>(PairTally::new);
    join(
        () -> {
          PairTally tally = tallies.get();
          return (first, second, overlap, union) -> tally.add(hash(first, second, overlap, union));
        });
    return PairTally.sum(tallies.all());
  }

  @Override
  public List<Pair> select(LongPredicate wanted) {
    var pairs = new ConcurrentLinkedQueue<Pair>();
    join(
        () ->
            (first, second, overlap, union) -> {
              if (wanted.test(hash(first, second, overlap, union))) {
                pairs.add(name(Math.min(first, second), Math.max(first, second), overlap, union));
              }
            });
    return List.copyOf(pairs);
  }

  private void join(Supplier<PairSink> sinks) {
    Cores.forEach(
        Math.min(STRIPES, index.lists()),
        stripe -> {
          PairSink sink = sinks.get();
          for (int list = stripe; list < index.lists(); list += STRIPES) {
            if (index.length(list) > 1) {
              join(list, sink, sinks);
            }
          }
        });
  }

  private void join(int list, PairSink sink, Supplier<PairSink> sinks) {
    int token = index.token(list);
    var members = new BitmapJoin(token, index.sortedEntries(list), corpus, summaries, bounds);
    if (members.isCrowded()) {
      new Crowd(token, members.records(), corpus, bounds).join(sinks);
    } else {
      members.join(sink);
    }
  }

  private long hash(int first, int second, int overlap, int union) {
    return Pair.hash(corpus.keys()[first], corpus.keys()[second], overlap, union) * ruleFactor;
  }

  private Pair name(int first, int second, int overlap, int union) {
    return new Pair(
        officeOf(first), idOf(first), officeOf(second), idOf(second), overlap, union, rule);
  }

  private String officeOf(int record) {
    return corpus.batches().get(corpus.batchOf(record)).office();
  }

  private String idOf(int record) {
    int batch = corpus.batchOf(record);
    return idsByBatch
        .computeIfAbsent(batch, this::readIds)
        .get(record - corpus.batchStarts()[batch]);
  }

  private List<String> readIds(int batch) {
    List<String> ids = new ArrayList<>();
    corpus.batches().get(batch).reader().forEach(record -> ids.add(record.id()));
    return ids;
  }
}
