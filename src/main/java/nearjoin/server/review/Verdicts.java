package nearjoin.server.review;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import nearjoin.cluster.verdicts.Indexed;
import nearjoin.cluster.verdicts.Mark;
import nearjoin.cluster.verdicts.RunSubjects;
import nearjoin.cluster.verdicts.RunVerdicts;
import nearjoin.cluster.verdicts.Subject;
import nearjoin.cluster.verdicts.Verdict;
import nearjoin.cluster.verdicts.VerdictEvent;
import nearjoin.cluster.verdicts.VerdictHistory;
import nearjoin.cluster.verdicts.VerdictReader;
import nearjoin.cluster.verdicts.VerdictStore;
import nearjoin.cluster.verdicts.VerdictWriter;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.results.query.ClusterFilter;
import nearjoin.server.node.Control;
import nearjoin.server.node.PinnedResult;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts on one run, for one request. A subject is the ascending records of a pair or of a
 * whole cluster.
 */
public final class Verdicts {
  /** In place of a revision, for a write that replaces whatever it finds. */
  public static final long ANY = VerdictWriter.ANY;

  private final VerdictStore store;
  private final RunSubjects run;
  private @Nullable VerdictReader reader;
  private @Nullable RunVerdicts index;

  /**
   * One line of a subject's history.
   *
   * @param verdict if one was given
   * @param by empty for what the voters did by themselves
   * @param holds whether it is the verdict that this run shows
   */
  public record Change(
      long revision,
      VerdictEvent.Kind kind,
      @Nullable Verdict verdict,
      String by,
      Instant at,
      long run,
      boolean holds) {}

  public Verdicts(PinnedResult pinned, Control control) {
    store = control.verdicts();
    run = new RunSubjects(pinned.report(), pinned.result());
  }

  public @Nullable Verdict on(int... subject) {
    return reader().on(subject);
  }

  /** Changes with each verdict and withdrawal. It is 0 if there has been none. */
  public long revision(int... subject) {
    return reader().view().serial() == 0
        ? 0
        : reader().view().history(run.of(subject).key()).revision();
  }

  /** The serial number of the last event, on any subject, that this request's reads reflect. */
  long serial() {
    return reader().view().serial();
  }

  /** Oldest first. */
  public List<Change> history(int... subject) {
    return changes(run.of(subject).key());
  }

  /** Also of two records that are no longer a pair. */
  public List<Change> history(PairName name) {
    return changes(key(name));
  }

  /** Every verdict that holds in this run. */
  public Stream<VerdictReader.Applied> all() {
    return reader().all();
  }

  public Stream<VerdictReader.Lapsed> lapsed() {
    return reader().lapsed();
  }

  public ClusterFilter having(Predicate<Mark> wanted) {
    return index().having(wanted);
  }

  public ClusterFilter unreviewed() {
    return index().unreviewed();
  }

  /** It may be newer than what was read so far, and all later reads then are too. */
  synchronized RunVerdicts index() {
    if (index == null) {
      Indexed<RunVerdicts> found = uninterrupted(reader()::index);
      reader = found.reader();
      index = found.index();
    }
    return index;
  }

  /** See {@link VerdictWriter#put}. */
  public long put(int[] subject, @Nullable Verdict verdict, long seenRevision, String by)
      throws InterruptedException {
    return writer().put(subject, verdict, seenRevision, by);
  }

  /** See {@link VerdictWriter#putAll}. */
  public long putAll(Stream<int[]> subjects, Verdict verdict, long seenSerial)
      throws InterruptedException {
    return writer().putAll(subjects, verdict, seenSerial);
  }

  public void eraseNotes(int[] subject, String by) throws InterruptedException {
    writer().eraseNotes(run.of(subject).key(), by);
  }

  /** Also of two records that are no longer a pair. */
  public void eraseNotes(PairName name, String by) throws InterruptedException {
    writer().eraseNotes(key(name), by);
  }

  private List<Change> changes(Subject.Key key) {
    VerdictHistory history = reader().view().history(key);
    Optional<Verdict> shown =
        history.events().isEmpty() ? Optional.empty() : run.find(history).map(history::on);
    return history.events().stream()
        .map(
            it -> {
              VerdictEvent event = it.event();
              boolean holds = shown.isPresent() && shown.get().equals(event.verdict());
              return new Change(
                  it.serial(),
                  event.kind(),
                  event.verdict(),
                  event.by(),
                  event.at(),
                  event.run(),
                  holds);
            })
        .toList();
  }

  private static Subject.Key key(PairName name) {
    return Subject.keyOf(
        name.rule(),
        new Subject.Name(name.officeA(), name.idA()),
        new Subject.Name(name.officeB(), name.idB()));
  }

  /** What is read after a write must show it. */
  private synchronized VerdictWriter writer() {
    reader = null;
    index = null;
    return new VerdictWriter(store, run);
  }

  synchronized VerdictReader reader() {
    if (reader == null) {
      reader =
          new VerdictReader(store, uninterrupted(() -> store.viewFor(run.report().run())), run);
    }
    return reader;
  }

  private static <T> T uninterrupted(Parallel.Single<T> step) {
    try {
      return step.run();

    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new NearjoinException(ErrorCode.NOT_READY, "The node is stopping.", e);
    }
  }
}
