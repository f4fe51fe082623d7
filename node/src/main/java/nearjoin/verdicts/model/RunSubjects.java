package nearjoin.verdicts.model;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.cluster.log.InterimReport;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.resultstore.ResultStore;
import nearjoin.common.codec.Hashes;
import nearjoin.records.store.Position;
import nearjoin.results.Blocks;
import nearjoin.results.StoredIds;
import nearjoin.results.query.Result;
import nearjoin.results.query.ResultRecords;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.RecordFinder;

/** Goes between one result's records and the subjects of verdicts. */
public final class RunSubjects {
  private final RunReport report;
  private final Result result;

  /** The offices that an interim result has as of an earlier run, with that run. */
  private final Map<String, Long> behind;

  /** The runs from its base on, oldest first. */
  private final List<RunReport> earlier;

  private final Map<String, Reading> readings = new ConcurrentHashMap<>();

  public RunSubjects(RunReport report, Result result) {
    this(report, result, Map.of(), List.of());
  }

  private RunSubjects(
      RunReport report, Result result, Map<String, Long> behind, List<RunReport> earlier) {
    this.report = report;
    this.result = result;
    this.behind = behind;
    this.earlier = earlier;
  }

  public static RunSubjects ofInterim(InterimReport interim, Result result, RunLog log) {
    List<RunReport> earlier =
        log.read(
            state ->
                Stream.concat(
                        state.runs().latestComplete().stream(), state.runs().running().stream())
                    .filter(it -> it.run() < interim.facts().run())
                    .toList());
    return new RunSubjects(interim.report(), result, interim.facts().behind(), earlier);
  }

  /** Oldest first, less those that no voter has any more. */
  public static List<RunSubjects> ofKept(RunLog log, ResultStore results)
      throws InterruptedException {

    List<RunSubjects> runs = new ArrayList<>();
    for (RunReport run : log.read(state -> state.runs().kept())) {
      results
          .result(run.facts().digest())
          .ifPresent(result -> runs.add(new RunSubjects(run, result)));
    }
    return runs;
  }

  public RunReport report() {
    return report;
  }

  public Result result() {
    return result;
  }

  /** The incarnation counts because sequence numbers can repeat after an accepted loss. */
  public Subject of(int... all) {
    int[] records = newestOf(all);
    ResultRecords table = result.records();
    long[] hashes = Arrays.stream(records).mapToLong(this::hash).toArray();
    long versions = 0;
    for (int at = 0; at < records.length; at++) {
      long version =
          Hashes.mix(table.sequence(records[at])) + incarnation(table.office(records[at]));
      versions += Hashes.mix(hashes[at] ^ Hashes.mix(version));
    }
    return new Subject(Subject.keyOf(table.rule(records[0]), hashes), all, records, versions);
  }

  /**
   * For each office of a pair or cluster, the cutoff as of which the result has its records there.
   * An interim result pairs an office that is behind with others' records as they were then, which
   * may have changed since, also in an office that is itself less far behind. A version has its
   * tokens at the first cutoff that includes it.
   */
  public Map<String, Position> cutoffs(int... records) {
    return shares(records).stream()
        .collect(Collectors.toMap(Fact.Share::office, Fact.Share::cutoff));
  }

  List<Fact.Share> shares(int[] records) {
    SortedMap<String, Long> newest = new TreeMap<>();
    for (int record : records) {
      newest.merge(result.records().office(record), result.records().sequence(record), Math::max);
    }
    boolean lags = !Collections.disjoint(behind.keySet(), newest.keySet());
    List<Fact.Share> shares = new ArrayList<>();
    newest.forEach(
        (office, sequence) ->
            shares.add(
                new Fact.Share(
                    office, lags ? firstCutoffWith(office, sequence) : cutoff(office), sequence)));
    return shares;
  }

  /**
   * Whether a cluster may have an outdated record beside a newer one of the same office. Only its
   * pairs with offices that are further behind keep an outdated record in an interim result.
   */
  boolean mayMixCutoffs(int[] records) {
    ResultRecords table = result.records();
    if (records.length == 2
        || behind.isEmpty()
        || Arrays.stream(records).noneMatch(it -> behind.containsKey(table.office(it)))) {
      return false;
    }
    Map<String, Position> cutoffs = cutoffs(records);
    IntHashSet doubtful = new IntHashSet();
    for (int record : records) {
      String office = table.office(record);
      if (result.blockOf(record) == Blocks.NONE
          && !firstCutoffWith(office, table.sequence(record)).equals(cutoffs.get(office))) {
        doubtful.add(record);
      }
    }
    if (!doubtful.isEmpty()) {
      result.forEachListedAround(
          records[0],
          (a, b, _, _) -> {
            long reached = Math.min(reachedBy(a), reachedBy(b));
            IntStream.of(a, b).filter(it -> reachedBy(it) == reached).forEach(doubtful::remove);
          });
    }
    return !doubtful.isEmpty();
  }

  public Occurrence occurrence(int... records) {
    return new Occurrence(this, of(records));
  }

  /** The pair, cluster or part of a cluster that has just these offices and ids, under a rule. */
  public Optional<Occurrence> find(String rule, Named wanted) {
    return findIn(finder(rule), wanted);
  }

  /** Under the first rule that has it. */
  public Optional<Occurrence> find(Named wanted) {
    return result.rules().stream().flatMap(rule -> find(rule, wanted).stream()).findFirst();
  }

  /** The result's numbers for those of some records that a rule has, ascending. */
  public int[] numbersOf(List<Subject.Name> names, String rule) {
    RecordFinder finder = finder(rule);
    return names.stream().flatMapToInt(it -> versions(finder, it)).sorted().toArray();
  }

  public boolean hasSeveralRules() {
    return result.rules().size() > 1;
  }

  public Optional<Occurrence> find(LiveSegment segment, Named wanted) {
    return findIn(new RecordFinder(List.of(segment)), wanted);
  }

  private RecordFinder finder(String rule) {
    return new RecordFinder(result.segments().all()).ofRule(rule);
  }

  public long number() {
    return report.run();
  }

  public boolean isComplete() {
    return report.published() != null;
  }

  /**
   * Whether it has another's settings and offices, and none of those has accepted a loss between.
   */
  public boolean hasTheTermsOf(RunSubjects other) {
    return report.settings().equals(other.report.settings())
        && report.cutoffs().keySet().equals(other.report.cutoffs().keySet())
        && report.cutoffs().keySet().stream()
            .allMatch(it -> incarnation(it) == other.incarnation(it));
  }

  public Reading reading(String rule) {
    return readings.computeIfAbsent(
        rule, _ -> Reading.of(report.settings().ofRule(rule).orElseThrow()));
  }

  String rule(Subject subject) {
    return result.records().rule(subject.records()[0]);
  }

  public Subject.Name name(int record) {
    return new Subject.Name(result.records().office(record), result.records().id(record));
  }

  public int incarnation(String office) {
    return cutoff(office).incarnation();
  }

  /** An interim result may have two versions of a record. */
  private Optional<Occurrence> findIn(RecordFinder finder, Named wanted) {
    return versions(finder, wanted.firstNames().getFirst())
        .boxed()
        .flatMap(first -> candidates(first, wanted))
        .map(this::occurrence)
        .filter(it -> it.records() == wanted.records())
        .findFirst();
  }

  private Stream<int[]> candidates(int first, Named wanted) {
    LiveSegment home = result.segments().ofRecord(first);
    int cluster = home.clusters().of(first - home.firstRecord());
    int size = home.clusters().size(cluster);
    if (size == wanted.size()) {
      return Stream.of(members(home, cluster));
    } else if (size < wanted.size() || wanted.size() < 2) {
      return Stream.empty();
    } else if (wanted.size() == 2) {
      return versions(new RecordFinder(List.of(home)), wanted.firstNames().getLast())
          .filter(second -> result.score(first, second).isPresent())
          .mapToObj(second -> new int[] {Math.min(first, second), Math.max(first, second)});
    }
    List<Subject.Name> names = wanted.names();
    if (names.size() == wanted.size()) {
      return part(home, cluster, names).stream();
    }
    return mayHaveARecordTwice(size) ? Stream.of(members(home, cluster)) : Stream.empty();
  }

  private static int[] members(LiveSegment home, int cluster) {
    return Arrays.stream(home.clusters().members(cluster))
        .map(it -> home.firstRecord() + it)
        .toArray();
  }

  /** Empty unless the cluster has them all. */
  private static Optional<int[]> part(LiveSegment home, int cluster, List<Subject.Name> names) {
    RecordFinder finder = new RecordFinder(List.of(home));
    IntArrayList found = new IntArrayList();
    for (Subject.Name name : names) {
      int before = found.size();
      versions(finder, name)
          .filter(it -> home.clusters().of(it - home.firstRecord()) == cluster)
          .forEach(found::add);
      if (found.size() == before) {
        return Optional.empty();
      }
    }
    return Optional.of(found.sort().toArray());
  }

  private boolean mayHaveARecordTwice(int records) {
    return records > 2 && !behind.isEmpty();
  }

  /** A complete run will have each record once, as its office last told of it. */
  private int[] newestOf(int[] records) {
    if (!mayHaveARecordTwice(records.length)) {
      return records;
    }
    Map<Long, Integer> newest = new HashMap<>();
    for (int record : records) {
      newest.merge(
          hash(record),
          record,
          BinaryOperator.maxBy(Comparator.comparingLong(result.records()::sequence)));
    }
    return newest.values().stream().mapToInt(it -> it).sorted().toArray();
  }

  private static IntStream versions(RecordFinder finder, Subject.Name name) {
    return Arrays.stream(finder.versionsOf(name.office(), StoredIds.of(name.id())));
  }

  /** Its {@link Subject.Name#hash}. */
  public long hash(int record) {
    return Subject.hash(result.records().office(record), result.records().storedId(record));
  }

  private long reachedBy(int record) {
    return behind.getOrDefault(result.records().office(record), number());
  }

  private Position firstCutoffWith(String office, long sequence) {
    return earlier.stream()
        .flatMap(run -> Stream.ofNullable(run.cutoffs().get(office)))
        .filter(it -> it.incarnation() == incarnation(office) && it.sequence() >= sequence)
        .filter(it -> it.sequence() <= cutoff(office).sequence())
        .findFirst()
        .orElse(cutoff(office));
  }

  private Position cutoff(String office) {
    return Objects.requireNonNull(report.cutoffs().get(office), office);
  }
}
