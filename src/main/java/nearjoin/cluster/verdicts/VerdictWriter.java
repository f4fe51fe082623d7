package nearjoin.cluster.verdicts;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.Rule;
import org.jspecify.annotations.Nullable;

/** Auditors' writes about one run. Each returns once a majority of the voters has it on disk. */
public record VerdictWriter(VerdictStore store, RunSubjects run) {
  /** In place of a revision, for a write that replaces whatever it finds. */
  public static final long ANY = -1;

  private static final int SUBJECTS_IN_A_BATCH = 3000;

  /**
   * Gives a verdict, or withdraws it if null. Repeating a write changes nothing and succeeds.
   *
   * @param seen the subject's revision as the auditor saw it, or {@link #ANY}
   * @return the revision now
   * @throws NearjoinException {@code SUPERSEDED} if there has been another write since
   */
  public long put(int[] records, @Nullable Verdict verdict, long seen, String by)
      throws InterruptedException {
    Subject subject = run.of(records);
    VerdictEvent event =
        verdict == null
            ? VerdictEvent.on(run, subject, VerdictEvent.Kind.WITHDRAWN, by, Instant.now(), null)
            : given(subject, verdict);
    VerdictView view = store.viewFor(run.report().run());
    while (true) {
      VerdictHistory history = view.history(subject.key());
      Verdict standing = history.on(subject);
      if (verdict == null ? standing == null : verdict.saysTheSameAs(standing)) {
        return history.revision();
      } else if (seen != ANY && seen != history.revision()) {
        throw new NearjoinException(
            ErrorCode.SUPERSEDED,
            "Someone else has changed this verdict since you read it. Nothing was saved.");
      }
      boolean saved = store.appendJudging(view, run, List.of(event)) == 1;
      long readAt = view.serial();
      view = store.view();
      if (saved) {
        return view.history(subject.key()).events().stream()
            .mapToLong(VerdictHistory.Numbered::serial)
            .filter(serial -> serial > readAt)
            .findFirst()
            .orElseThrow();
      }
    }
  }

  /**
   * Gives one verdict to each subject that has none, or that only has an assignee and now gets a
   * finding. If it breaks off, some have it, and the same call does the rest.
   *
   * @param seen the {@link VerdictView#serial} at which the auditor saw the subjects, or {@link
   *     #ANY}
   * @return how many got it
   * @throws NearjoinException {@code SUPERSEDED} on reaching one that would get it but has changed
   *     since, for the auditor may not have seen it, or not without a verdict
   */
  public long putAll(Stream<int[]> subjects, Verdict verdict, long seen)
      throws InterruptedException {
    var _ = store.viewFor(run.report().run());
    long given = 0;
    for (Iterator<int[]> all = subjects.iterator(); all.hasNext(); ) {
      Map<Subject.Key, Subject> batch = new LinkedHashMap<>();
      while (all.hasNext() && batch.size() < SUBJECTS_IN_A_BATCH) {
        Subject subject = run.of(all.next());
        batch.put(subject.key(), subject);
      }
      given += putBatch(batch.values(), verdict, seen);
    }
    return given;
  }

  /**
   * Blanks every note that the subject's records have had so far, under any rule, since a {@link
   * Handover} copies a note. Who found what, and when, stays.
   */
  public void eraseNotes(Subject.Key key, String by) throws InterruptedException {
    VerdictView view = store.view();
    VerdictHistory own = view.history(key);
    for (VerdictHistory other : view.anchoredAt(key.anchor())) {
      if (!own.events().isEmpty() && own.isOfTheRecordsOf(other.key(), other.rule())) {
        eraseNotesOf(other.key(), by);
      }
    }
  }

  private void eraseNotesOf(Subject.Key key, String by) throws InterruptedException {
    while (true) {
      VerdictView view = store.view();
      VerdictHistory history = view.history(key);
      if (!history.hasNotes()) {
        return;
      }
      long now = run.report().run();
      VerdictEvent event =
          new VerdictEvent(
              key,
              VerdictEvent.Kind.NOTES_ERASED,
              0,
              0,
              history.size(),
              List.of(),
              now,
              by,
              Instant.now(),
              null,
              Rule.NONE);
      store.append(view, now, List.of(event));
    }
  }

  private int putBatch(Collection<Subject> subjects, Verdict verdict, long seen)
      throws InterruptedException {
    int given = 0;
    while (true) {
      VerdictView view = store.view();
      List<VerdictEvent> events = new ArrayList<>();
      for (Subject subject : subjects) {
        VerdictHistory history = view.history(subject.key());
        Verdict standing = history.on(subject);
        if (isOpen(standing, verdict) && !awaitsCarrying(subject, history, view)) {
          if (seen != ANY && history.mayHoldOtherwiseAfter(seen)) {
            throw new NearjoinException(
                ErrorCode.SUPERSEDED,
                "The list has changed since you read it: a cluster in it was assigned, or lost its verdict. Read it again.");
          }
          events.add(given(subject, verdict.keepingAssigneeOf(standing)));
        }
      }
      int saved = store.appendJudging(view, run, events);
      given += saved;
      if (saved == events.size()) {
        return given;
      }
    }
  }

  /** Whether a verdict on other versions, or under a rule that has gone, may yet prove to hold. */
  private boolean awaitsCarrying(Subject subject, VerdictHistory own, VerdictView view) {
    String rule = run.rule(subject);
    return own.on(subject) == null
        && view.anchoredAt(subject.key().anchor()).stream()
            .filter(it -> it.isOfTheRecordsOf(subject.key(), rule))
            .filter(it -> it.rule().equals(rule) || !run.result().rules().contains(it.rule()))
            .flatMap(it -> it.standing().stream())
            .anyMatch(it -> it.lapse() == null);
  }

  private static boolean isOpen(@Nullable Verdict standing, Verdict verdict) {
    return standing == null || (standing.finding() == null && verdict.finding() != null);
  }

  private VerdictEvent given(Subject subject, Verdict verdict) {
    return VerdictEvent.on(
        run, subject, VerdictEvent.Kind.GIVEN, verdict.by(), verdict.at(), verdict);
  }
}
