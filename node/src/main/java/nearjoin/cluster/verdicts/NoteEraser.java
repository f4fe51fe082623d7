package nearjoin.cluster.verdicts;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.VerdictLog;
import nearjoin.cluster.verdicts.legacy.UnlistedNotes;
import nearjoin.cluster.verdicts.model.Fact;
import nearjoin.cluster.verdicts.model.RunSubjects;
import nearjoin.cluster.verdicts.model.Subject;
import nearjoin.cluster.verdicts.model.SubjectHistory;
import nearjoin.cluster.verdicts.model.Verdict;
import nearjoin.cluster.verdicts.model.VerdictEvent;
import nearjoin.cluster.verdicts.model.VerdictHistory;
import nearjoin.cluster.verdicts.model.VerdictView;
import nearjoin.cluster.verdicts.store.VerdictStore;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Position;

/**
 * Blanks the notes on an erased record's pairs and clusters, since a note may quote it, and the
 * digests of their tokens.
 *
 * @param newerRuns those in which the record's id is a newer record's
 * @param newerCutoffs those of its office as of which it is
 * @param newerWrites tells the same of an interim result, which has no one cutoff
 */
public record NoteEraser(
    VerdictStore store,
    LongPredicate newerRuns,
    Predicate<Position> newerCutoffs,
    NewerWrites newerWrites) {
  /** The writes of the record's office that follow its deletion. */
  public interface NewerWrites {
    boolean include(int incarnation, long sequence);
  }

  public NoteEraser(VerdictStore store) {
    this(store, _ -> false, _ -> false, (_, _) -> false);
  }

  /** Whether a judgement about the record is yet to be erased. It reads every verdict. */
  public boolean knows(Subject.Name name, List<RunSubjects> kept) throws InterruptedException {
    return !about(name, kept, 0).isEmpty();
  }

  /** Whether there are {@link UnlistedNotes} that may be about one of an office's records. */
  public boolean hasUnlisted(String office) throws InterruptedException {
    return UnlistedNotes.of(store, office).count() > 0;
  }

  /** Says where they are, if there are any. */
  public Optional<String> warningOfUnlisted(String office) throws InterruptedException {
    return Optional.of(UnlistedNotes.of(store, office))
        .filter(it -> it.count() > 0)
        .map(
            it ->
                "Every voter has notes that may quote it, which an earlier release saved without listing all their records: on %s. Erase them too with --unlisted-notes."
                    .formatted(it.places()));
  }

  /** Returns on how many subjects they were. */
  public int eraseUnlisted(String office, String by) throws InterruptedException {
    UnlistedNotes notes = UnlistedNotes.of(store, office);
    // The verdicts stay, and so do their digests, since no record of theirs need be erased.
    blank(notes.keys(), by, false);
    notes.blankOriginals();
    return notes.count();
  }

  /** That of the newest verdict. */
  public long serial() throws InterruptedException {
    return store.view().serial();
  }

  /** Returns the subjects that had notes. */
  public Set<Subject.Key> erase(Subject.Name name, List<RunSubjects> kept, String by)
      throws InterruptedException {
    List<VerdictHistory> histories = about(name, kept, 0);
    if (histories.isEmpty()) {
      renewFileList();
    }
    return erase(histories, by);
  }

  /** The same, but only where a verdict has come after this {@link #serial}. */
  public Set<Subject.Key> eraseAfter(
      long serial, Subject.Name name, List<RunSubjects> kept, String by)
      throws InterruptedException {
    return erase(about(name, kept, serial), by);
  }

  /** Blanks the notes of some histories, and if a record is erased their digests too. */
  void blank(List<Subject.Key> keys, String by, boolean withARecord) throws InterruptedException {
    long run = store.context().log().read(state -> state.runs().latestCompleteNumber());
    while (true) {
      VerdictView view = store.view();
      List<VerdictEvent> events =
          keys.stream()
              .map(view::history)
              .filter(it -> withARecord ? it.hasAJudgementToErase() : it.hasNotes())
              .map(it -> VerdictEvent.erasing(it, run, by, withARecord))
              .toList();
      if (store.append(view, run, events) == events.size()) {
        return;
      }
    }
  }

  private Set<Subject.Key> erase(List<VerdictHistory> histories, String by)
      throws InterruptedException {
    blank(histories.stream().map(VerdictHistory::key).toList(), by, true);
    return histories.stream()
        .filter(VerdictHistory::hasNotes)
        .map(VerdictHistory::key)
        .collect(Collectors.toSet());
  }

  private List<VerdictHistory> about(Subject.Name name, List<RunSubjects> kept, long serial)
      throws InterruptedException {
    VerdictView view = store.view();
    return Parallel.onPlatformThread(
        () ->
            view.changedAfter(serial)
                .filter(it -> mayHave(it, name, kept))
                .flatMap(it -> it.histories().stream())
                .filter(
                    it ->
                        it.hasAJudgementToErase(judgement -> isOnANewerRecord(judgement, it, name)))
                .toList());
  }

  /**
   * An assignment repeats the note of an earlier judgement, which may be from another run. A run's
   * number alone does not tell: its interim results have it too, and may have had the old record.
   */
  private boolean isOnANewerRecord(
      VerdictEvent judgement, VerdictHistory history, Subject.Name name) {
    boolean inNewerRuns = newerRuns.test(judgement.run()) && newerRuns.test(judgement.runOnShow());
    Optional<Fact.Basis> basis = judgement.fact(Fact.Basis.class);
    if (basis.isEmpty()) {
      return inNewerRuns;
    }
    return judgement.fact(Fact.BesideOutdated.class).isEmpty()
        && basis.get().shares().stream()
            .filter(it -> it.office().equals(name.office()))
            .anyMatch(
                it ->
                    (inNewerRuns && newerCutoffs.test(it.cutoff()))
                        || (newerWrites.include(it.cutoff().incarnation(), it.newest())
                            && (judgement.run() == judgement.runOnShow()
                                || repeatsANewerJudgement(judgement, history, name))));
  }

  private boolean repeatsANewerJudgement(
      VerdictEvent judgement, VerdictHistory history, Subject.Name name) {
    Verdict said = judgement.verdict();
    return said != null
        && history
            .judgements()
            .filter(
                it -> it.run() == it.runOnShow() && said.differsOnlyInAssigneeFrom(it.verdict()))
            .anyMatch(it -> isOnANewerRecord(it, history, name));
  }

  /**
   * Of a large cluster, 0.4.0 named only the first records. Such a cluster is taken to have had the
   * record if a kept run has it in a cluster with one of those.
   */
  private static boolean mayHave(
      SubjectHistory subjectHistory, Subject.Name name, List<RunSubjects> kept) {
    List<Subject.Name> names = subjectHistory.names();
    return names.contains(name)
        || (names.size() < subjectHistory.size()
            && kept.stream()
                .anyMatch(
                    run ->
                        clustersOf(name, run)
                            .anyMatch(
                                own ->
                                    names.stream()
                                        .flatMapToInt(it -> clustersOf(it, run))
                                        .anyMatch(it -> it == own))));
  }

  private static IntStream clustersOf(Subject.Name name, RunSubjects run) {
    return run.result()
        .records()
        .versionsOf(name.office(), name.id())
        .flatMap(record -> run.result().clusters().numberOf(record).stream());
  }

  /** A voter that has restarted keeps its old files until the list has another version. */
  private void renewFileList() throws InterruptedException {
    VerdictLog.Head head = store.view().head();
    try {
      if (!head.files().isEmpty()) {
        store
            .context()
            .log()
            .submit(new Entry.FlushVerdicts(head.filesVersion(), head.flushedUpTo(), head.files()));
      }
    } catch (NearjoinException e) {
      if (e.code() != ErrorCode.SUPERSEDED) {
        throw e;
      }
    }
  }

  /**
   * Deletes this voter's files with erased notes. {@code NOT_READY} until the leader has others.
   */
  public void sweep() throws InterruptedException {
    new VerdictRescuer(store).rescue();
    if (store.context().log().read(state -> !state.displacedVerdicts().all().isEmpty())) {
      throw new NearjoinException(
          ErrorCode.NOT_READY,
          "It holds verdicts that other voters may lack, until every node is upgraded.");
    }
    if (store
            .view()
            .recentRows()
            .anyMatch(row -> row.decode().event().kind() == VerdictEvent.Kind.NOTES_ERASED)
        || !store.files().sweep()) {
      throw new NearjoinException(ErrorCode.NOT_READY, "The verdict files are being rewritten.");
    }
  }
}
