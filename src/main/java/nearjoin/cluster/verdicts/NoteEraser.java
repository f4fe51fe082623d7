package nearjoin.cluster.verdicts;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.VerdictLog;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.results.query.Clusters;

/** Blanks the notes on an erased record's pairs and clusters, since a note may quote it. */
public record NoteEraser(VerdictStore store) {
  /**
   * The subjects with notes that name the record. A large cluster's verdict names only its first
   * records, so the record's clusters in the kept runs count too. It reads every verdict.
   */
  public Set<Subject.Key> notedSubjects(Subject.Name name, List<RunSubjects> kept)
      throws InterruptedException {
    return notedAfter(0, name, kept);
  }

  /** That of the newest verdict. */
  public long serial() throws InterruptedException {
    return store.view().serial();
  }

  private Set<Subject.Key> notedAfter(long serial, Subject.Name name, List<RunSubjects> kept)
      throws InterruptedException {
    Set<Subject.Key> clusters = new HashSet<>();
    for (RunSubjects run : kept) {
      Clusters all = run.result().clusters();
      run.result()
          .records()
          .versionsOf(name.office(), name.id())
          .flatMap(record -> all.numberOf(record).stream())
          .forEach(number -> clusters.add(run.of(all.get(number).records()).key()));
    }
    VerdictView view = store.view();
    return Parallel.onPlatformThread(
        () ->
            view.changedAfter(serial)
                .filter(it -> it.names().contains(name) || clusters.contains(it.key()))
                .filter(VerdictHistory::hasNotes)
                .map(VerdictHistory::key)
                .collect(Collectors.toSet()));
  }

  /** Returns the subjects that had notes. The kept runs come oldest first. */
  public Set<Subject.Key> erase(Subject.Name name, List<RunSubjects> kept, String by)
      throws InterruptedException {
    Set<Subject.Key> subjects = eraseAfter(0, name, kept, by);
    if (subjects.isEmpty()) {
      renewFileList();
    }
    return subjects;
  }

  /** The same, but only where a verdict has come after this {@link #serial}. */
  public Set<Subject.Key> eraseAfter(
      long serial, Subject.Name name, List<RunSubjects> kept, String by)
      throws InterruptedException {
    Set<Subject.Key> subjects = notedAfter(serial, name, kept);
    if (!subjects.isEmpty() && kept.isEmpty()) {
      throw new NearjoinException(
          ErrorCode.NOT_READY, "Notes can be erased only once a run is complete.");
    }
    for (Subject.Key key : subjects) {
      new VerdictWriter(store, kept.getLast()).eraseNotes(key, by);
    }
    return subjects;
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
