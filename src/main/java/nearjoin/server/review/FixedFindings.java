package nearjoin.server.review;

import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.verdicts.Subject;
import nearjoin.cluster.verdicts.Verdict;
import nearjoin.cluster.verdicts.VerdictReader;
import nearjoin.results.RecordTable;
import nearjoin.server.review.Findings.Finding;

/** The records that were confirmed as duplicates, and have since been corrected or deleted. */
record FixedFindings(Review review) {

  /** By office and id, each record once. */
  List<Finding> of(List<String> offices) throws InterruptedException {
    Set<String> wanted = Set.copyOf(offices);
    NavigableSet<Finding> found =
        new TreeSet<>(Comparator.comparing(Finding::office).thenComparing(Finding::id));
    fixed(wanted).filter(it -> wanted.contains(it.office())).forEach(found::add);
    return List.copyOf(found);
  }

  /** Other settings, or an office's retirement, end a pair without anyone correcting it. */
  private Stream<Finding> fixed(Set<String> offices) throws InterruptedException {
    review.requireComplete("which findings are fixed");
    RunReport now = review.pinned().report();
    List<VerdictReader.Lapsed> lapsed =
        review
            .verdicts()
            .lapsed()
            .filter(it -> it.records().stream().anyMatch(name -> offices.contains(name.office())))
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
  private Stream<Finding> partedRecords(VerdictReader.Lapsed lapsed) {
    List<Subject.Name> names = lapsed.records();
    int[] now =
        names.stream()
            .mapToInt(
                it ->
                    review
                        .records()
                        .withId(lapsed.rule(), it.office(), it.id())
                        .orElse(RecordTable.ABSENT))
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
              return new Finding(
                  Findings.State.FIXED,
                  own.office(),
                  own.id(),
                  other.office(),
                  other.id(),
                  lapsed.size(),
                  lapsed.verdict());
            });
  }

  private boolean match(int a, int b) {
    return a != b
        && a != RecordTable.ABSENT
        && b != RecordTable.ABSENT
        && review.result().score(a, b).isPresent();
  }
}
