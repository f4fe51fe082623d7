package nearjoin.verdicts.store;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import nearjoin.cluster.backup.VerdictFolder;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.InterimReport;
import nearjoin.cluster.log.JudgedResult;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Retry;
import nearjoin.cluster.log.VerdictLog;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.cluster.resultstore.Turns;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.results.format.PagedFile;
import nearjoin.results.query.Result;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.Timeline;
import nearjoin.verdicts.model.VerdictEvent;
import nearjoin.verdicts.model.VerdictFile;
import nearjoin.verdicts.model.VerdictView;
import org.jspecify.annotations.Nullable;

/** A voter's way to read and write verdicts. Safe for many threads. */
public final class VerdictStore implements VerdictFolder {
  /** An entry of the run log takes a megabyte. */
  public static final int MOST_BATCH_BYTES = 400 << 10;

  /** How long readers of a run that was just published wait for verdicts to be carried to it. */
  private static final Duration CARRY_WAIT = Duration.ofSeconds(10);

  private final StoreContext context;
  private final VerdictFiles files;
  private volatile VerdictIndex index;

  private final Turns viewing = new Turns();
  private @Nullable VerdictView view;
  private long viewedAdoption;
  private List<Long> awaitedPass = List.of();
  private long waitEndsAtNanos;

  public VerdictStore(StoreContext context, Disk disk, Path folder) {
    this.context = context;
    files = new VerdictFiles(context, disk, folder);
    index = new VerdictIndex(new SavedIndex(disk, folder.resolveSibling("verdict-index")));
  }

  /** This voter's copy, which is as fresh as the latest result that was opened here. */
  public VerdictView view() throws InterruptedException {
    return viewing.take(
        () -> {
          forgetIfRenumbered();
          VerdictLog.Head head;
          List<PagedFile> open = new ArrayList<>();
          // The log may move to other files meanwhile.
          do {
            head = files.head();
            open.clear();
            for (String digest : head.files()) {
              files.open(digest).ifPresent(open::add);
            }
          } while (open.size() < head.files().size());
          Timeline timeline = context.log().read(it -> new Timeline(it.rulePeriods(), it.losses()));
          VerdictView last = view;
          if (last == null
              || !last.timeline().equals(timeline)
              || !last.head().equals(head)
              || !open.equals(last.files().stream().map(VerdictFile::file).toList())) {
            last =
                new VerdictView(
                    head, open.stream().map(VerdictFile::open).toList(), timeline, last);
            view = last;
          }
          return last;
        });
  }

  /** The view, once the leader has carried the verdicts to a run or taken too long about it. */
  public VerdictView viewFor(long asked) throws InterruptedException {
    long run = carriedAs(asked);
    while (isUntried(run)) {
      if (System.nanoTime() - endOfWait() < 0) {
        Thread.sleep(context.timing().pause().dividedBy(5));
      } else if (context
          .log()
          .read(state -> state.verdicts().isEmpty() || state.verdictLog().head().triedRun() > 0)) {
        break;
      } else {
        throw new NearjoinException(
            ErrorCode.NOT_READY, "The leader is still importing the verdicts of the last release.");
      }
    }
    return view();
  }

  public RunSubjects subjectsOf(InterimReport interim, Result result) {
    return RunSubjects.ofInterim(interim, result, context.log());
  }

  @Override
  public Optional<PagedFile> file(String digest) throws InterruptedException {
    return files.open(digest);
  }

  @Override
  public void restore(byte[] content) throws InterruptedException {
    var _ = files.add(content, files.head().filesVersion());
  }

  @Override
  public void secure() throws InterruptedException {
    var _ = view();
  }

  public static boolean hasVerdicts(LogState state) {
    return state.verdictLog().head().serial() > 0 || !state.verdicts().isEmpty();
  }

  /**
   * Logs events about a run, if none of their subjects has had another since the view.
   *
   * @return how many, from the first on, are durable. Many events take several entries
   */
  public int append(VerdictView read, long run, List<VerdictEvent> events)
      throws InterruptedException {
    return append(read, run, events, null);
  }

  /** The same for what the leader has found out, which is never late. */
  public void appendOwn(VerdictView read, List<VerdictEvent> events) throws InterruptedException {
    append(read, Long.MAX_VALUE, events);
  }

  /** The same for auditors' verdicts, which are refused if the result that they judge is gone. */
  public int appendJudging(VerdictView read, RunSubjects run, List<VerdictEvent> events)
      throws InterruptedException {
    // A result that 0.3.0 stored has another digest once it is opened than in the log.
    JudgedResult judged =
        new JudgedResult(
            run.number(), run.isComplete() ? run.report().facts().digest() : run.result().digest());
    try {
      return append(read, judged.run(), events, judged);
    } catch (NearjoinException e) {
      // A client repeats such a request, and the repeat opens the result as it now is.
      throw e.code() == ErrorCode.NOT_FOUND && run.isComplete()
          ? new NearjoinException(ErrorCode.NOT_READY, String.valueOf(e.getMessage()), e)
          : e;
    }
  }

  private int append(
      VerdictView read, long run, List<VerdictEvent> events, @Nullable JudgedResult judged)
      throws InterruptedException {
    int done = 0;
    // The leader's own events may cross the links beside an auditor's, who is waiting.
    EntrySize size = new EntrySize(context.timing().election().dividedBy(judged == null ? 3 : 1));
    while (done < events.size()) {
      List<byte[]> batch = new ArrayList<>();
      for (int bytes = 0; done + batch.size() < events.size() && bytes < size.bytes(); ) {
        batch.add(events.get(done + batch.size()).encode());
        bytes += batch.getLast().length;
      }
      long startNanos = System.nanoTime();
      if (!submit(
          new Entry.AppendVerdicts(read.serial(), carriedAs(run), batch, List.of(), judged))) {
        break;
      }
      size.noteCommit(Duration.ofNanos(System.nanoTime() - startNanos));
      done += batch.size();
    }
    return done;
  }

  /**
   * Verdicts are carried only to complete runs, so an interim result goes by the latest of those.
   */
  private long carriedAs(long run) {
    return Math.min(run, context.log().read(state -> state.runs().latestCompleteNumber()));
  }

  /** False if it was based on an old view. The next view is then newer. */
  public boolean submit(Entry.AppendVerdicts entry) throws InterruptedException {
    try {
      Retry.within(
          context.timing(),
          () -> {
            context.log().submit(entry);
            return NOTHING;
          });
      return true;
    } catch (NearjoinException e) {
      if (e.code() != ErrorCode.SUPERSEDED) {
        throw e;
      }
      return context.log().readConfirmed(_ -> false);
    }
  }

  public StoreContext context() {
    return context;
  }

  public VerdictFiles files() {
    return files;
  }

  VerdictIndex index() {
    return index;
  }

  private boolean isUntried(long run) {
    return context
        .log()
        .read(state -> hasVerdicts(state) && state.verdictLog().head().triedRun() < run);
  }

  /** Once another voter's state is adopted, a serial number may stand for another event. */
  private void forgetIfRenumbered() {
    long adoption = context.log().read(state -> state.reconciliation().lastAdopted());
    if (adoption != viewedAdoption) {
      viewedAdoption = adoption;
      view = null;
      index = new VerdictIndex(index.saved());
    }
  }

  /** All readers wait for one pass together, so a long pass does not slow each of them. */
  private synchronized long endOfWait() {
    List<Long> pass =
        context
            .log()
            .read(
                state ->
                    List.of(
                        state.runs().latestCompleteNumber(),
                        state.verdictLog().head().lastLateSerial()));
    if (!pass.equals(awaitedPass)) {
      awaitedPass = pass;
      waitEndsAtNanos = System.nanoTime() + CARRY_WAIT.toNanos();
    }
    return waitEndsAtNanos;
  }
}
