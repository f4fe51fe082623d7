package nearjoin.server.review;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.verdicts.Subject;
import nearjoin.cluster.verdicts.Verdict;
import nearjoin.cluster.verdicts.VerdictReader;
import nearjoin.results.RecordTable;
import nearjoin.results.query.ResultRecords;
import nearjoin.server.review.Window.Page;

/**
 * The records of confirmed duplicates, each as a task for its own office. Nobody closes a finding:
 * it is fixed once a run no longer connects its records.
 */
public record Findings(Review review, Optional<String> office) {
  public enum State {
    @JsonProperty("confirmed")
    CONFIRMED,
    @JsonProperty("fixed")
    FIXED
  }

  /**
   * A record, with one that it duplicates.
   *
   * @param records how many the verdict is about
   */
  public record Finding(
      State state,
      String office,
      String id,
      String otherOffice,
      String otherId,
      int records,
      Verdict verdict) {}

  /** A finding whose details, which may take a search, are not made until it is shown. */
  record Entry(String office, String id, Supplier<Finding> details) {}

  public Findings {
    office.ifPresent(review::requireAnyOf);
  }

  public Page<Finding> page(State state, Window window) throws InterruptedException {
    List<Entry> entries = entries(state);
    return window.of(review, entries.size(), at -> entries.get(at).details.get());
  }

  /** By office and id, each record once. */
  List<Entry> entries(State state) throws InterruptedException {
    NavigableSet<Entry> entries =
        new TreeSet<>(Comparator.comparing(Entry::office).thenComparing(Entry::id));
    (state == State.CONFIRMED ? confirmed() : fixed())
        .filter(it -> review.sees(it.office) && office.stream().allMatch(it.office::equals))
        .forEach(entries::add);
    return List.copyOf(entries);
  }

  /** A verdict on the pair itself comes before one on its cluster. */
  static boolean isConfirmed(Review review, int[] pair) {
    VerdictState own = VerdictState.of(review, pair);
    int cluster = review.clusters().numberOf(pair[0]).orElseThrow();
    return (own.verdict() != null
            ? own
            : VerdictState.of(review, review.clusters().get(cluster).records()))
        .is(Verdict.Finding.DUPLICATE);
  }

  private Stream<Entry> confirmed() {
    ResultRecords records = review.records();
    return review
        .verdicts()
        .all()
        .filter(applied -> applied.verdict().finding() == Verdict.Finding.DUPLICATE)
        .flatMap(
            applied ->
                Arrays.stream(applied.records())
                    .mapToObj(
                        it ->
                            new Entry(
                                records.office(it), records.id(it), () -> confirmed(it, applied))));
  }

  private Finding confirmed(int record, VerdictReader.Applied applied) {
    int other =
        Arrays.stream(applied.records())
            .filter(it -> it != record && review.result().score(record, it).isPresent())
            .findFirst()
            .orElseThrow();
    PairName name = PairName.of(review.records(), record, other);
    return new Finding(
        State.CONFIRMED,
        name.officeA(),
        name.idA(),
        name.officeB(),
        name.idB(),
        applied.records().length,
        applied.verdict());
  }

  /** Other settings, or an office's retirement, end a pair without anyone correcting it. */
  private Stream<Entry> fixed() throws InterruptedException {
    review.requireComplete("which findings are fixed");
    RunReport now = review.pinned().report();
    List<VerdictReader.Lapsed> lapsed =
        review
            .verdicts()
            .lapsed()
            .filter(
                it ->
                    it.verdict().finding() == Verdict.Finding.DUPLICATE
                        && it.verdict().run() < now.run())
            .filter(
                it ->
                    it.records().stream()
                        .allMatch(name -> now.cutoffs().containsKey(name.office())))
            .toList();
    Set<Long> comparable = new HashSet<>();
    for (long run : lapsed.stream().map(it -> it.verdict().run()).distinct().toList()) {
      if (review
          .control()
          .watchRun(run, Duration.ZERO)
          .report()
          .settings()
          .equals(now.settings())) {
        comparable.add(run);
      }
    }
    return lapsed.stream()
        .filter(it -> comparable.contains(it.verdict().run()))
        .flatMap(this::partedRecords);
  }

  /** A record that was edited and still matches is open again, not fixed. */
  private Stream<Entry> partedRecords(VerdictReader.Lapsed lapsed) {
    List<Subject.Name> names = lapsed.records();
    int[] now =
        names.stream()
            .mapToInt(
                it -> review.records().withId(it.office(), it.id()).orElse(RecordTable.ABSENT))
            .toArray();
    return IntStream.range(0, now.length)
        .filter(at -> Arrays.stream(now).noneMatch(other -> match(now[at], other)))
        .mapToObj(
            at -> {
              Subject.Name own = names.get(at);
              Subject.Name other =
                  names.stream()
                      .filter(it -> !it.office().equals(own.office()))
                      .findFirst()
                      .orElse(own);
              Finding finding =
                  new Finding(
                      State.FIXED,
                      own.office(),
                      own.id(),
                      other.office(),
                      other.id(),
                      lapsed.size(),
                      lapsed.verdict());
              return new Entry(own.office(), own.id(), () -> finding);
            });
  }

  private boolean match(int a, int b) {
    return a != b
        && a != RecordTable.ABSENT
        && b != RecordTable.ABSENT
        && review.result().score(a, b).isPresent();
  }
}
