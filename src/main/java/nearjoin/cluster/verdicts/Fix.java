package nearjoin.cluster.verdicts;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.cluster.log.RunReport;
import nearjoin.results.RecordTable;
import nearjoin.results.StoredIds;
import nearjoin.results.query.Result;

/**
 * A record that was confirmed as a duplicate, and has since been corrected or deleted.
 *
 * @param other one that it duplicated
 * @param records how many the verdict was about
 */
public record Fix(
    Subject.Name record, Subject.Name other, int records, Verdict verdict, String rule) {
  /** One for each record of a lapsed confirmation, fixed or not. It looks no record up. */
  static List<Fix> possibleIn(VerdictHistory history, VerdictReader reader) {
    List<Subject.Name> names = history.names();
    return history
        .lapsedBy(reader.run().report().run())
        .filter(
            it -> it.finding() == Verdict.Finding.DUPLICATE && isComparable(history, it, reader))
        .map(
            verdict ->
                names.stream()
                    .map(
                        name ->
                            new Fix(
                                name,
                                otherThan(name, names),
                                history.size(),
                                verdict,
                                history.rule()))
                    .toList())
        .orElse(List.of());
  }

  /** A record that was edited and still matches is open again, not fixed. */
  static List<Fix> allIn(VerdictHistory history, VerdictReader reader) {
    RunSubjects run = reader.run();
    List<Fix> possible = possibleIn(history, reader);
    if (possible.isEmpty()) {
      return possible;
    }

    List<Subject.Name> names = history.names();
    int[] now =
        names.stream()
            .mapToInt(
                it ->
                    run.result()
                        .records()
                        .withId(history.rule(), it.office(), it.id())
                        .orElse(RecordTable.ABSENT))
            .toArray();
    if (now[0] != RecordTable.ABSENT
        && run.findFrom(now[0], history).map(history::on).isPresent()) {
      return List.of();
    }
    return IntStream.range(0, now.length)
        .filter(at -> Arrays.stream(now).noneMatch(other -> match(run.result(), now[at], other)))
        .mapToObj(possible::get)
        .toList();
  }

  long hash() {
    return Subject.hash(record.office(), StoredIds.of(record.id())) + rule.hashCode();
  }

  /**
   * Other settings of its rule, or an office's retirement, end a pair without anyone correcting it.
   */
  private static boolean isComparable(
      VerdictHistory history, Verdict verdict, VerdictReader reader) {
    RunReport now = reader.run().report();
    return verdict.run() < now.run()
        && history.names().stream().allMatch(name -> now.cutoffs().containsKey(name.office()))
        && reader
            .store()
            .settingsOf(verdict.run())
            .ofRule(history.rule())
            .equals(now.settings().ofRule(history.rule()));
  }

  private static Subject.Name otherThan(Subject.Name own, List<Subject.Name> names) {
    return names.stream().filter(it -> !it.office().equals(own.office())).findFirst().orElse(own);
  }

  private static boolean match(Result result, int a, int b) {
    return a != b
        && a != RecordTable.ABSENT
        && b != RecordTable.ABSENT
        && result.score(a, b).isPresent();
  }
}
