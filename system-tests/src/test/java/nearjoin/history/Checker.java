package nearjoin.history;

import static nearjoin.history.Violation.Kind.LOST_WRITE;
import static nearjoin.history.Violation.Kind.NOT_ERASED;
import static nearjoin.history.Violation.Kind.STALE_READ;
import static nearjoin.history.Violation.Kind.UNPUBLISHED_READ;
import static nearjoin.history.Violation.Kind.WRONG_CUTOFF;
import static nearjoin.history.Violation.Kind.WRONG_RESULT;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Holds a history, once its clients have stopped, against promises 1 to 4. */
public final class Checker {
  static final int EXAMPLES = 3;

  private final History history;
  private final List<Violation> violations = new ArrayList<>();
  private final Map<Long, List<Pair>> rightPairs = new HashMap<>();

  private Checker(History history) {
    this.history = history;
  }

  public static List<Violation> check(History history) {
    Checker checker = new Checker(history);
    synchronized (history) {
      history.acknowledgements.forEach(checker::checkAcknowledgement);
      history.audits.forEach(checker::checkAudit);
      history.outcomes.stream().filter(RunFacts::complete).forEach(checker::checkRun);
      history.reads.forEach(checker::checkRead);
      history.remains.forEach(checker::checkRemains);
      checker.violations.addAll(new VerdictChecker(history).check());
      history.interimReads.forEach(checker::checkInterimRead);
      history
          .interims()
          .forEach(it -> checker.violations.addAll(InterimChecker.check(history, it)));
    }
    return checker.violations.stream().distinct().toList();
  }

  private void checkAcknowledgement(History.Acknowledgement write) {
    if (write.found() != write.expected()) {
      report(
          LOST_WRITE,
          "%s gave its edit %d the sequence number %d"
              .formatted(write.office(), write.expected(), write.found()));
    }
  }

  private void checkAudit(History.Audit audit) {
    Map<String, String> saved = new HashMap<>();
    history
        .live(audit.office(), audit.acknowledged())
        .forEach((id, edit) -> saved.put(id, edit.json()));
    if (!saved.equals(audit.records())) {
      report(LOST_WRITE, audit.office() + difference(saved.entrySet(), audit.records().entrySet()));
    }
  }

  private void checkRun(RunFacts run) {
    History.Request request = history.requests.get(run.run());
    if (!run.cutoffs().keySet().equals(request.members())) {
      report(WRONG_CUTOFF, name(run) + difference(request.members(), run.cutoffs().keySet()));
    }
    Map<String, Map<String, Edit>> live = new HashMap<>();
    for (String office : request.members()) {
      live.put(office, history.live(office, checkedCutoff(run, request, office)));
    }
    List<Pair> pairs = BruteForce.pairs(live, request);
    rightPairs.put(run.run(), pairs);
    long records = live.values().stream().mapToLong(Map::size).sum();
    if (run.records() != records
        || run.pairs() > pairs.size()
        || run.pairs() < without(history.erasedFromOutcome.get(run.run()), pairs).size()
        || run.threshold().compareTo(request.threshold()) != 0) {
      report(
          WRONG_RESULT,
          "%s should have %d records and %d pairs at %s"
              .formatted(run, records, pairs.size(), request.threshold()));
    }
  }

  private long checkedCutoff(RunFacts run, History.Request request, String office) {
    long cutoff = run.cutoffs().getOrDefault(office, 0L);
    long least = request.acknowledged().getOrDefault(office, 0L);
    long most = history.sent.get(office).size();
    if (cutoff < least || cutoff > most) {
      report(
          WRONG_CUTOFF,
          "%s cuts %s off at %d, outside %d to %d"
              .formatted(name(run), office, cutoff, least, most));
    }
    return Math.min(cutoff, most);
  }

  private void checkRead(History.Read read) {
    String what = "run " + read.run() + " from " + read.voter();
    if (read.run() < read.newestSeenBefore()) {
      report(STALE_READ, what + " was read after run " + read.newestSeenBefore() + " was seen");
    }
    List<Pair> right = read.run() == History.NO_RUN ? List.of() : rightPairs.get(read.run());
    if (right == null) {
      report(UNPUBLISHED_READ, what + " never became complete");
      return;
    }
    // An erasure takes all of a record's pairs from a run at once.
    Set<String> gone = new HashSet<>(read.erased().perhaps());
    for (Pair pair : gone.isEmpty() ? List.<Pair>of() : read.pairs()) {
      gone.remove(pair.first());
      gone.remove(pair.second());
    }
    if (!gone.containsAll(read.erased().surely())) {
      report(NOT_ERASED, what + " has pairs of " + examples(read.erased().surely(), gone));
    }
    right = without(gone, right);
    if (!right.equals(read.pairs())) {
      report(WRONG_RESULT, what + difference(right, read.pairs()));
    }
  }

  private static List<Pair> without(Set<String> records, List<Pair> pairs) {
    return records.isEmpty() ? pairs : pairs.stream().filter(it -> !it.hasAnyOf(records)).toList();
  }

  private void checkRemains(String record, List<String> files) {
    if (!files.isEmpty()) {
      report(NOT_ERASED, "the text of " + record + " is still in " + files);
    }
  }

  private void checkInterimRead(History.InterimRead read) {
    if (!read.notErased().isEmpty()) {
      report(NOT_ERASED, "the interim result of run " + read.run() + " has " + read.notErased());
    }
    if (read.run() <= read.newestSeenBefore()) {
      report(
          STALE_READ,
          "the interim result of run %d from %s was read after run %d was seen"
              .formatted(read.run(), read.voter(), read.newestSeenBefore()));
    }
  }

  static <T> String difference(Collection<T> right, Collection<T> found) {
    return " has %d for %d: it lacks %s and adds %s"
        .formatted(found.size(), right.size(), examples(right, found), examples(found, right));
  }

  private static <T> List<T> examples(Collection<T> of, Collection<T> notIn) {
    Set<T> excluded = new HashSet<>(notIn);
    return of.stream().filter(item -> !excluded.contains(item)).limit(EXAMPLES).toList();
  }

  private static String name(RunFacts run) {
    return "run " + run.run();
  }

  private void report(Violation.Kind kind, String detail) {
    violations.add(new Violation(kind, detail));
  }
}
