package nearjoin.cluster.verdicts;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.resultstore.ResultStore;
import nearjoin.common.codec.Hashes;
import nearjoin.records.store.Position;
import nearjoin.results.RecordTable;
import nearjoin.results.StoredIds;
import nearjoin.results.query.Result;
import nearjoin.results.query.ResultRecords;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.RecordFinder;

/** Goes between one run's records and the subjects of verdicts. */
public record RunSubjects(RunReport report, Result result) {
  /** A cluster's verdict names this many of its records, for when the run is no longer kept. */
  private static final int NAMED_RECORDS = 16;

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

  /** The incarnation counts because sequence numbers can repeat after an accepted loss. */
  public Subject of(int... records) {
    ResultRecords table = result.records();
    long[] hashes = Arrays.stream(records).mapToLong(this::hash).toArray();
    long versions = 0;
    for (int at = 0; at < records.length; at++) {
      long version =
          Hashes.mix(table.sequence(records[at])) + incarnation(table.office(records[at]));
      versions += Hashes.mix(hashes[at] ^ Hashes.mix(version));
    }
    return new Subject(Subject.keyOf(table.rule(records[0]), hashes), records, versions);
  }

  /** The pair or cluster that has just the history's rule, offices and ids. */
  public Optional<Subject> find(VerdictHistory history) {
    return findUnder(history.rule(), history);
  }

  Optional<Subject> findUnder(String rule, VerdictHistory history) {
    return findIn(new RecordFinder(result.segments().all()).ofRule(rule), history);
  }

  Optional<Subject> find(VerdictHistory history, RecordFinder finder) {
    return findIn(finder.ofRule(history.rule()), history);
  }

  private Optional<Subject> findIn(RecordFinder finder, VerdictHistory history) {
    Subject.Name name = history.names().getFirst();
    int first = finder.withId(name.office(), StoredIds.of(name.id()));
    return first == RecordTable.ABSENT ? Optional.empty() : findFrom(first, history);
  }

  /** Like {@link #find} for each, in no order. Going segment by segment keeps its index cached. */
  List<Subject> findAll(List<VerdictHistory> histories) {
    List<byte[]> ids =
        histories.stream().map(it -> StoredIds.of(it.names().getFirst().id())).toList();
    return result.segments().all().parallelStream()
        .<Subject>mapMulti(
            (segment, found) -> {
              RecordFinder finder = new RecordFinder(List.of(segment));
              for (int at = 0; at < ids.size(); at++) {
                VerdictHistory history = histories.get(at);
                int first = finder.withId(history.names().getFirst().office(), ids.get(at));
                if (first != RecordTable.ABSENT && history.rule().equals(segment.rule())) {
                  findFrom(first, history).ifPresent(found);
                }
              }
            })
        .toList();
  }

  /** Takes the run's record for the history's first name. */
  Optional<Subject> findFrom(int first, VerdictHistory history) {
    LiveSegment home = result.segments().ofRecord(first);
    int cluster = home.clusters().of(first - home.firstRecord());
    if (home.clusters().size(cluster) == history.size()) {
      int[] members =
          Arrays.stream(home.clusters().members(cluster))
              .map(it -> home.firstRecord() + it)
              .toArray();
      return Optional.of(of(members)).filter(it -> history.isOfTheRecordsOf(it.key(), home.rule()));
    } else if (history.size() > 2) {
      return Optional.empty();
    }
    Subject.Name other = history.names().getLast();
    int second = new RecordFinder(List.of(home)).withId(other.office(), StoredIds.of(other.id()));
    return second == RecordTable.ABSENT
        ? Optional.empty()
        : result
            .score(first, second)
            .map(_ -> of(Math.min(first, second), Math.max(first, second)));
  }

  List<Subject.Name> names(Subject subject) {
    return Arrays.stream(subject.records()).limit(NAMED_RECORDS).mapToObj(this::name).toList();
  }

  String rule(Subject subject) {
    return result.records().rule(subject.records()[0]);
  }

  Subject.Name name(int record) {
    return new Subject.Name(result.records().office(record), result.records().id(record));
  }

  long hash(int record) {
    return Subject.hash(result.records().office(record), result.records().storedId(record));
  }

  Position cutoff(String office) {
    return Objects.requireNonNull(report.cutoffs().get(office), office);
  }

  int incarnation(String office) {
    return cutoff(office).incarnation();
  }
}
