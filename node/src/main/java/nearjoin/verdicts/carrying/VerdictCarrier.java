package nearjoin.verdicts.carrying;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.VerdictLog;
import nearjoin.cluster.resultstore.ResultStore;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.verdicts.model.Judgement;
import nearjoin.verdicts.model.Occurrence;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.SubjectHistory;
import nearjoin.verdicts.model.Verdict;
import nearjoin.verdicts.model.VerdictEvent;
import nearjoin.verdicts.model.VerdictView;
import nearjoin.verdicts.store.VerdictStore;

/**
 * The leader's work of settling, for every result that auditors can open, each judgement whose fit
 * is unknown. It then logs which verdicts have lapsed in the latest run, or were carried to it, and
 * what the offices have of the records of lapsed confirmations.
 *
 * <p>It remembers only how far it has looked. A new leader looks at everything once.
 */
public final class VerdictCarrier {
  private final VerdictStore store;
  private final ResultStore results;
  private final Backlog backlog;

  /** The anchors of verdicts that no complete run shows, and that the next may bear on. */
  private final Set<Long> watched = ConcurrentHashMap.newKeySet();

  private Moment seen = new Moment(0, Map.of(), "");

  /**
   * All that its work depends on.
   *
   * @param kept the digests of the results, by run
   */
  private record Moment(long serial, Map<Long, String> kept, String interim) {
    static Moment of(LogState state) {
      return new Moment(
          state.verdictLog().head().serial(),
          state.runs().kept().stream()
              .collect(Collectors.toMap(RunReport::run, it -> it.facts().digest())),
          state.runs().interim().map(it -> it.facts().run() + it.facts().digest()).orElse(""));
    }

    /** As after an erasure. */
    boolean replacesAResultOf(Moment earlier) {
      return kept.entrySet().stream()
          .anyMatch(
              it -> !it.getValue().equals(earlier.kept.getOrDefault(it.getKey(), it.getValue())));
    }

    long latest() {
      return kept.keySet().stream().max(Long::compare).orElse(0L);
    }
  }

  public VerdictCarrier(VerdictStore store, ResultStore results) {
    this.store = store;
    this.results = results;
    backlog = new Backlog(store);
  }

  /** Returns the offices that did not answer. Their verdicts are left for another call. */
  public Set<String> carry() throws InterruptedException {
    RunLog log = store.context().log();
    Moment now = log.read(Moment::of);
    VerdictLog.Head head = store.files().head();
    if (now.equals(seen) && backlog.isEmpty() && head.carriedRun() >= now.latest()) {
      return Set.of();
    }
    ReadableResults readable = catchUp(now);
    Set<String> absent =
        backlog.work(readable, (subjectHistory, tokens) -> next(subjectHistory, tokens, readable));
    if (head.triedRun() < now.latest() || (absent.isEmpty() && head.carriedRun() < now.latest())) {
      log.append(new Entry.CarriedVerdicts(now.latest(), now.serial(), absent.isEmpty()));
    }
    return absent;
  }

  /**
   * Settles some subject histories for a run that is not yet published, as far as the offices
   * answer.
   */
  public static void settleAhead(
      VerdictStore store, ResultStore results, RunSubjects run, long[] anchors)
      throws InterruptedException {
    RunLog log = store.context().log();
    ReadableResults readable =
        new ReadableResults(log, RunSubjects.ofKept(log, results), Optional.of(run));
    Backlog due = new Backlog(store);
    due.add(Arrays.stream(anchors));
    var _ =
        due.work(readable, (subjectHistory, tokens) -> settle(subjectHistory, tokens, readable));
  }

  /** Adds to the backlog what has become due by a moment, and returns the results to work on. */
  private ReadableResults catchUp(Moment now) throws InterruptedException {
    ReadableResults readable = ReadableResults.open(store.context().log(), results);
    if (readable.latest().map(RunSubjects::number).orElse(0L) < now.latest()) {
      throw new NearjoinException(ErrorCode.NOT_READY, "No voter has run " + now.latest() + ".");
    }
    VerdictView view = store.view();
    backlog.add(ComputePool.apart(() -> due(now, readable, view)));
    seen = now;
    return readable;
  }

  private LongStream due(Moment now, ReadableResults readable, VerdictView view) {
    boolean afresh =
        seen.serial() == 0 || now.serial() < seen.serial() || now.replacesAResultOf(seen);
    LongStream.Builder due = LongStream.builder();
    if (!afresh) {
      view.anchorsAfter(seen.serial()).forEach(due);
    }
    if (!now.kept().equals(seen.kept())) {
      watched.forEach(due::add);
      watched.clear();
    }
    if (afresh || !now.kept().equals(seen.kept())) {
      // No result tells when a record that matches nothing is edited or deleted.
      view.withLapses()
          .filter(it -> it.hasHad(Verdict.Finding.DUPLICATE))
          .forEach(it -> due.add(it.anchor()));
    }
    RunSubjects before = null;
    for (RunSubjects run : readable.all()) {
      boolean known =
          run.isComplete()
              ? seen.kept().containsKey(run.number())
              : now.interim().equals(seen.interim());
      if (afresh || !known) {
        Arrays.stream(UncarriedVerdicts.anchors(view, run, before)).forEach(due);
      }
      before = run;
    }
    return due.build();
  }

  private List<VerdictEvent> next(
      SubjectHistory subjectHistory, JudgedTokens tokens, ReadableResults readable) {
    if (!settle(subjectHistory, tokens, readable).isEmpty()) {
      return tokens.learnt();
    }
    List<VerdictEvent> events = new ArrayList<>();
    for (Judgement judgement : subjectHistory.standing()) {
      if (judgement.verdict() != null) {
        VerdictTracker tracker = new VerdictTracker(subjectHistory, judgement, readable);
        // Facts tell of records by their places among all members, so those come first.
        tracker.next().filter(_ -> !tokens.locate(judgement)).ifPresent(events::add);
        if (tracker.awaitsALaterRun()) {
          watched.add(subjectHistory.anchor());
        }
      }
    }
    if (events.isEmpty()
        && tokens.learnt().isEmpty()
        && subjectHistory.hasEverLapsed()
        && readable.hasVersion(Release.FIFTH_VERSION)) {
      tokens.checkPresences();
    }
    events.addAll(tokens.learnt());
    return events;
  }

  private static List<VerdictEvent> settle(
      SubjectHistory subjectHistory, JudgedTokens tokens, ReadableResults readable) {
    for (RunSubjects run : readable.all()) {
      run.find(subjectHistory).ifPresent(it -> settle(subjectHistory, it, tokens));
    }
    return tokens.learnt();
  }

  private static void settle(
      SubjectHistory subjectHistory, Occurrence occurrence, JudgedTokens tokens) {
    subjectHistory.judgements().lastThatMayHold(occurrence).stream()
        .filter(
            judgement ->
                judgement.fit(occurrence) == Judgement.Fit.UNKNOWN && !tokens.locate(judgement))
        .forEach(
            judgement ->
                judgement.deciding(occurrence).stream()
                    .filter(it -> judgement.fitUnderItsRule(it) == Judgement.Fit.UNKNOWN)
                    .forEach(it -> tokens.compare(judgement, it)));
  }
}
