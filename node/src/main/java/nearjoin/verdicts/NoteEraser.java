package nearjoin.verdicts;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.cluster.erasure.HeldRun;
import nearjoin.cluster.erasure.Notes;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.VerdictLog;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.entities.RecordName;
import nearjoin.records.store.Position;
import nearjoin.verdicts.legacy.UnlistedNotes;
import nearjoin.verdicts.model.Fact;
import nearjoin.verdicts.model.Subject;
import nearjoin.verdicts.model.SubjectHistory;
import nearjoin.verdicts.model.Verdict;
import nearjoin.verdicts.model.VerdictEvent;
import nearjoin.verdicts.model.VerdictHistory;
import nearjoin.verdicts.model.VerdictView;
import nearjoin.verdicts.store.VerdictStore;

/**
 * Blanks the notes on an erased record's pairs and clusters, since a note may quote it, and the
 * digests of their tokens. It spares what {@link Notes#sparing} describes.
 */
public record NoteEraser(
    VerdictStore store,
    LongPredicate newerRuns,
    Predicate<Position> newerCutoffs,
    NewerWrites newerWrites)
    implements Notes {

  public NoteEraser(VerdictStore store) {
    this(store, _ -> false, _ -> false, (_, _) -> false);
  }

  @Override
  public Notes sparing(LongPredicate runs, Predicate<Position> cutoffs, NewerWrites writes) {
    return new NoteEraser(store, runs, cutoffs, writes);
  }

  @Override
  public boolean knows(RecordName name, List<HeldRun> kept) throws InterruptedException {
    return !about(name, kept, 0).isEmpty();
  }

  @Override
  public boolean hasUnlisted(String office) throws InterruptedException {
    return UnlistedNotes.of(store, office).count() > 0;
  }

  @Override
  public Optional<String> warningOfUnlisted(String office) throws InterruptedException {
    return Optional.of(UnlistedNotes.of(store, office))
        .filter(it -> it.count() > 0)
        .map(
            it ->
                "Every voter has notes that may quote it, which an earlier release saved without listing all their records: on %s. Erase them too with --unlisted-notes."
                    .formatted(it.places()));
  }

  @Override
  public int eraseUnlisted(String office, String by) throws InterruptedException {
    UnlistedNotes notes = UnlistedNotes.of(store, office);
    // The verdicts stay, and so do their digests, since no record of theirs need be erased.
    blank(notes.keys(), by, false);
    notes.blankOriginals();
    return notes.count();
  }

  @Override
  public long serial() throws InterruptedException {
    return store.view().serial();
  }

  @Override
  public Set<Subject.Key> erase(RecordName name, List<HeldRun> kept, String by)
      throws InterruptedException {
    List<VerdictHistory> histories = about(name, kept, 0);
    if (histories.isEmpty()) {
      renewFileList();
    }
    return erase(histories, by);
  }

  @Override
  public Set<Subject.Key> eraseAfter(long serial, RecordName name, List<HeldRun> kept, String by)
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

  private List<VerdictHistory> about(RecordName record, List<HeldRun> kept, long serial)
      throws InterruptedException {
    Subject.Name name = new Subject.Name(record.office(), record.id());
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
      SubjectHistory subjectHistory, Subject.Name name, List<HeldRun> kept) {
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

  private static IntStream clustersOf(Subject.Name name, HeldRun run) {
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

  @Override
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
