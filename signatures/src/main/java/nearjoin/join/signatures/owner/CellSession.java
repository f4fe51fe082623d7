package nearjoin.join.signatures.owner;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.DoubleConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.messages.Assignment;
import nearjoin.join.signatures.messages.CellProgress;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.runtime.Mailbox;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.join.signatures.runtime.PeerCalls;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.join.signatures.standby.Commits;

/**
 * Drives a cell from the opening of its state until that fails. It works in waves, since a message
 * to every office costs bytes and a join reads every signature: fetch, join, ask, and again. A wave
 * waits for no office that is away or silent.
 */
final class CellSession implements AutoCloseable {
  /** So many new signatures are joined while others are still on the link. */
  private static final long MANY_NEW = 2_000_000;

  /** A larger cell's last wave sorts all rows again, so an early one would only delay it. */
  private static final long MOST_JOINED_EARLY = 60_000_000;

  /** A join in two waves costs up to half as much again, which only a long transfer repays. */
  private static final int LONG_TRANSFER_TICKS = 150;

  /** Saving batches and answers may take one part in so many of the time. */
  private static final int TIME_PER_COMMIT = 5;

  private final SignatureContext node;
  private final Plan plan;
  private final ComputePool cores;
  private final Mailbox mailbox;
  private final StatusBoard board;
  private final Commits commits;
  private final Supplier<Assignment> latest;
  private final ManifestFolder folder;
  private final FetchWindow window;
  private final CellState state;
  private final PeerCalls calls;
  private final OwnerHeap.Share heap;
  private final Inbox inbox;
  private final EarlyPages early;
  private final BatchIntake intake;
  private final CellSlices slices;
  private final boolean afterFailure;
  private final Set<Source> withMoreQuestions = new HashSet<>();
  private final Map<Long, StatusBoard.Page> encodedPages = new HashMap<>();
  private Assignment assignment;
  private boolean dirty;
  private boolean idle;
  private int fetchesAtOnce;
  private boolean unsavedBatches;
  private boolean hasSavedBatches;
  private long committedNanos = System.nanoTime();
  private long commitNanos;
  private long restedNanos = System.nanoTime();

  CellSession(
      SignatureContext node,
      Plan plan,
      ManifestFolder files,
      ComputePool cores,
      OwnerHeap.Share heap,
      Mailbox mailbox,
      StatusBoard board,
      Commits commits,
      Supplier<Assignment> latest,
      boolean afterFailure) {
    Assignment first = latest.get();
    this.latest = latest;
    this.node = node;
    this.plan = plan;
    this.cores = cores;
    this.mailbox = mailbox;
    this.board = board;
    this.commits = commits;
    folder = CellState.filesIn(files);
    window = new FetchWindow(node, plan, commits);
    this.heap = heap;
    this.afterFailure = afterFailure;
    state = new CellState(plan, files, first.baseRun(), heap, node.rules().count());
    if (!state.hasManifest() || first.epoch() != 0) {
      // Without one, the next start would clear the folder, and the inbox with it. And a standby
      // can be sent only what this session has committed.
      var _ = commits.add(state.commit(), folder);
    }
    inbox = new Inbox(node.disk(), files.path());
    calls = new PeerCalls(node, mailbox);
    early = new EarlyPages(node, first.cell(), inbox, afterFailure);
    intake = new BatchIntake(node, plan, first.cell(), inbox, early, heap, cores);
    slices = new CellSlices(node, plan, state, heap, first, this::awaitHubs);
    assignment = first;
    fetchesAtOnce = afterFailure ? 1 : Integer.MAX_VALUE;
  }

  boolean canFollow(Assignment next) {
    return next.baseRun() >= state.baseRun();
  }

  /** Whether there is nothing to do until the next assignment. */
  boolean isDone() {
    return isDecided() && !slices.needsUpkeep(assignment);
  }

  /** Whether it needs nothing more of any office. */
  boolean isDecided() {
    return idle && !dirty && firstUndecidedRun() == Long.MAX_VALUE;
  }

  boolean isSliced() {
    return state.isSliced();
  }

  /** Whether it has done all that it can, and no office is still preparing. */
  boolean isAtRest() {
    return idle && !assignment.more();
  }

  void follow(Assignment next) {
    // An office that the leader has just heard from is worth asking at once.
    next.offices()
        .forEach(
            (office, owed) -> {
              if (calls.isAway(office) && !owed.equals(assignment.offices().get(office))) {
                calls.forget(office);
              }
            });
    if (!next.offices().keySet().equals(assignment.offices().keySet())) {
      encodedPages.clear();
    }
    assignment = next;
    window.follow(next);
    long before = state.findings.start();
    state.follow(next);
    dirty |= before != state.findings.start();
    restedNanos = idle ? System.nanoTime() : restedNanos;
    idle = false;
  }

  void step() throws InterruptedException {
    state.requireRoom();
    dirty |= slices.follow(assignment);
    takePages();
    state.findings.setRoom(roomBytes());
    state.verifier.setRoom(roomBytes(), state.sources.all().size());
    early.follow(assignment, office -> headOf(office) == 0);
    boolean heldBack = fetch();
    if (isFetching()) {
      calls.probeSlowPeers();
    }
    boolean quiet = calls.isQuiet() && !heldBack;
    if (dirty && !quiet && isCommitDue()) {
      commit();
    }
    // A crowd that is joined in parts seems smaller than it is, and is then paid for by the pair.
    boolean waveIsOver =
        quiet
            && withMoreQuestions.stream()
                .allMatch(it -> calls.isAway(it.office) || !calls.isFree(it.office));
    if ((state.hasNew() && waveIsOver && !assignment.more()) || repaysAnEarlyJoin()) {
      try (Prefetch _ = prefetch()) {
        if (!join()) {
          mailbox.post(() -> {});
          return;
        }
      }
    }
    dirty |= (quiet || !withMoreQuestions.isEmpty()) && state.admitCandidates(this::isAway);
    List.copyOf(quiet ? state.sources.all() : withMoreQuestions).forEach(this::askIfOwing);
    // Calls may have fallen silent only since, and then the other offices have not been asked.
    idle = quiet && calls.isQuiet() && !state.hasNew();
    if (idle) {
      freeOlderRuns();
      // The leader may publish on this report, and offices then drop their batches.
      dirty |= state.findings.endPage(state.clusters.takeNews());
      dirty |= state.sources.noteWholeRuns(assignment);
      if (dirty) {
        commit();
      }
      report(Math.min(firstUndecidedRun(), assignment.newestRun() + 1), progress());
      keepUpSlices();
    } else {
      report(0, progress());
    }
  }

  @Override
  public void close() {
    calls.close();
    early.close();
    inbox.close();
    slices.close();
  }

  /** An office is asked from its chain's head, so all pages must be in before the next fetch. */
  private void takePages() throws InterruptedException {
    while (intake.hasPages()) {
      intake.addSome(state, slices, assignment);
      dirty = true;
      unsavedBatches = true;
      if (intake.hasPages() && isCommitDue()) {
        commit();
      }
    }
  }

  /**
   * A failure, such as a full disk, may come again and lose all that was fetched. So after one, it
   * fetches from a single office, and from twice as many whenever their batches are saved. Returns
   * whether that, or the {@link FetchWindow}, may have held any office back.
   */
  private boolean fetch() {
    int room = fetchesAtOnce;
    if (room < assignment.offices().size()) {
      if (unsavedBatches) {
        commit();
      }
      if (!calls.isQuiet()) {
        return true;
      }
      fetchesAtOnce *= hasSavedBatches ? 2 : 1;
    }
    window.update(this::headOf, office -> !calls.isFree(office) && !calls.isLate(office));
    boolean paced = false;
    for (Map.Entry<String, Assignment.Owed> entry : unasked()) {
      String office = entry.getKey();
      if (calls.isAway(office)) {
        fetch(office, entry.getValue());
      } else if (room <= 0) {
        room = -1;
      } else if (window.admits(office, entry.getValue(), headOf(office))) {
        room--;
        fetch(office, entry.getValue());
      } else {
        paced = true;
      }
    }
    if (paced) {
      hastenCopy();
    }
    return room < 0 || paced;
  }

  /** The offices that are behind and may be asked. Those that will take longest come first. */
  private List<Map.Entry<String, Assignment.Owed>> unasked() {
    return assignment.offices().entrySet().stream()
        .filter(it -> calls.isFree(it.getKey()) && isBehind(it.getKey()))
        .sorted(Comparator.comparingLong(it -> -it.getValue().writes()))
        .toList();
  }

  private void hastenCopy() {
    if (window.isWorthACommit()) {
      commit();
    }
    if (window.awaitsCopy()) {
      commits.urge();
    }
  }

  private void fetch(String office, Assignment.Owed owed) {
    start(office, request(office, headOf(office), assignment, window.isFilledBy(owed)));
  }

  private void start(String office, Parallel.Single<Long> request) {
    calls.start(office, request, _ -> {}, e -> noteFailure(office, e));
  }

  /** Any thread may call it. */
  private Parallel.Single<Long> request(
      String office, long head, Assignment under, boolean oneBatch) {
    Assignment.Owed owed = Objects.requireNonNull(under.offices().get(office));
    long owedHead = owed.heads().getLast().hash();
    OptionalLong baseRun =
        under.epoch() == 0 ? OptionalLong.empty() : OptionalLong.of(under.baseRun());
    Runnable onPage = () -> mailbox.post(() -> calls.noteNews(office));
    return () -> intake.fetch(office, owed.lineage(), head, owedHead, baseRun, oneBatch, onPage);
  }

  /** It leaves out the offices that {@link #fetch()} is holding back. */
  private Prefetch prefetch() {
    Map<String, Long> heads =
        assignment.offices().keySet().stream()
            .filter(_ -> fetchesAtOnce >= assignment.offices().size())
            .filter(it -> calls.isFree(it) && !isBehind(it))
            .collect(Collectors.toMap(it -> it, this::headOf));
    return new Prefetch(
        heads,
        latest,
        node.ticks(1),
        (office, head, under) -> request(office, head, under, false),
        this::start);
  }

  private void askIfOwing(Source source) {
    if (!calls.isFree(source.office)) {
      return;
    }
    withMoreQuestions.remove(source);
    if (!isCurrent(source)) {
      return;
    }
    QuestionRound round =
        new QuestionRound(
            plan,
            assignment.cell(),
            state,
            source,
            roomBytes() / state.sources.all().size(),
            this::isAway,
            office -> calls.isLate(state.sources.numbered(office).office));
    // Even a round without questions shows whether an office is back.
    if (!round.isEmpty() || (calls.isAway(source.office) && state.hasDeferredFor(source))) {
      calls.start(
          source.office,
          () -> round.ask(node, cores),
          outcome -> {
            round.accept(outcome, state);
            dirty = true;
            if (round.leftSome()) {
              withMoreQuestions.add(source);
            }
          },
          failure -> noteFailure(source.office, failure));
    }
  }

  /** For undecided pairs, and as much again for the crowded records that are being asked about. */
  private long roomBytes() {
    return heap.partBytes(node.rules().count());
  }

  private void inWorkRoom(Parallel.Job job) throws InterruptedException {
    node.rules()
        .joinInTurn(
            () -> {
              job.run();
              return job;
            });
  }

  private void noteFailure(String office, NearjoinException failure) {
    if (failure.code() == ErrorCode.STATE_LOST) {
      board.postLost(office);
    }
  }

  /** That takes a search, so it is done only for runs that no absent office has missed. */
  private void freeOlderRuns() throws InterruptedException {
    long newest = assignment.newestRun();
    long last = Math.min(assignment.lastStatedRun(), newest - 1);
    for (Step step : state.steps) {
      if (step.crowded.mayHoldUpNeedlessly(last)) {
        inWorkRoom(() -> step.crowded.findExactRuns(state::firstRunOf, newest, heap.searchBytes()));
      }
    }
  }

  /** It takes no time of a run, unless that waits for an office anyway. */
  private void keepUpSlices() throws InterruptedException {
    if (!assignment.more()
        && !isFetching()
        && slices.needsUpkeep(assignment)
        && slices.keepUp(assignment)) {
      commit();
    }
  }

  private void awaitHubs(Map<String, String> reasons) {
    board.post(new CellProgress(CellProgress.Stage.WAITING, 0, "", reasons, counts()));
  }

  /** Returns false if signatures have been lost with their hubs, and are to be fetched first. */
  private boolean join() throws InterruptedException {
    // A join that has failed may fail again, and the answers before it would be asked for each
    // time.
    if (dirty && (afterFailure || state.steps.getFirst().hasNew())) {
      commit();
    }
    report(0, progress(CellProgress.Stage.JOIN, 0));
    CellProgress.Counts counts = counts();
    DoubleConsumer progress =
        done ->
            board.post(
                new CellProgress(
                    CellProgress.Stage.JOIN,
                    Math.clamp((long) (100 * done), 0, 100),
                    "",
                    Map.of(),
                    counts));
    dirty = true;
    if (state.isSliced() && state.steps.getFirst().hasNew() && !slices.join(progress)) {
      return false;
    }
    inWorkRoom(() -> state.join(state.verifier.mostPairs() / 2, progress));
    return true;
  }

  private void commit() {
    long start = System.nanoTime();
    window.noteCommit(commits.add(state.commit(), folder));
    inbox.deleteTaken();
    committedNanos = System.nanoTime();
    commitNanos = committedNanos - start;
    dirty = false;
    hasSavedBatches |= unsavedBatches;
    unsavedBatches = false;
  }

  private boolean isCommitDue() {
    long gap = Math.max(node.ticks(1).toNanos(), TIME_PER_COMMIT * commitNanos);
    return System.nanoTime() - committedNanos >= gap;
  }

  private long firstUndecidedRun() {
    long first = state.firstUndecidedRun();
    for (Map.Entry<String, Assignment.Owed> office : assignment.offices().entrySet()) {
      if (isBehind(office.getKey())) {
        first = Math.min(first, office.getValue().lastRunHeldBy(headOf(office.getKey())) + 1);
      }
    }
    return first;
  }

  private void report(long firstUndecided, CellProgress progress) throws InterruptedException {
    List<Long> marks = state.findings.pages().stream().map(FindingsLog.Page::mark).toList();
    encodedPages.keySet().retainAll(new HashSet<>(marks));
    FindingsWriter writer = new FindingsWriter(state, List.copyOf(assignment.offices().keySet()));
    List<FindingsLog.Page> due =
        state.findings.pages().stream().filter(it -> !encodedPages.containsKey(it.mark())).toList();
    for (List<FindingsLog.Page> some : FindingsWriter.inTurns(due, heap)) {
      state.requireRoomForReport(reportBytes());
      inWorkRoom(
          () ->
              cores
                  .compute(() -> writer.encode(some))
                  .forEach(it -> encodedPages.put(it.mark(), it)));
    }
    state.requireRoomForReport(reportBytes());
    List<StatusBoard.Page> pages = marks.stream().map(encodedPages::get).toList();
    board.post(
        new StatusBoard.Report(assignment.token(), firstUndecided, state.findings.start(), pages),
        progress);
  }

  private long reportBytes() {
    return encodedPages.values().stream().mapToLong(page -> page.bytes().length).sum();
  }

  private CellProgress progress() {
    long behind =
        assignment.offices().keySet().stream()
            .filter(it -> isBehind(it) || headOf(it) == 0)
            .count();
    if (idle) {
      return progress(CellProgress.Stage.WAITING, 0);
    } else if (assignment.more() || state.steps.getFirst().hasNew() || isFetching()) {
      return progress(
          CellProgress.Stage.SIGNATURES, (int) (100 - 100 * behind / assignment.offices().size()));
    } else {
      long candidates = Math.max(1, counts().candidates());
      return progress(
          CellProgress.Stage.VERIFY,
          Math.clamp(100 - 100 * state.undecided() / candidates, 0, 100));
    }
  }

  private CellProgress progress(CellProgress.Stage stage, int percent) {
    Map<String, String> awaited =
        calls.awaited(
            office ->
                isBehind(office)
                    || state.sources.of(office).filter(state::hasQuestionsFor).isPresent());
    return new CellProgress(stage, percent, "", awaited, counts());
  }

  private CellProgress.Counts counts() {
    return state.counts(this::isAway, slices.report());
  }

  private boolean repaysAnEarlyJoin() {
    return state.signatures() <= MOST_JOINED_EARLY
        && state.newSignatures() >= Math.max(MANY_NEW, state.signatures() / 2)
        && System.nanoTime() - restedNanos > node.ticks(LONG_TRANSFER_TICKS).toNanos();
  }

  private boolean isFetching() {
    return assignment.offices().keySet().stream().anyMatch(it -> isBehind(it) && !calls.isAway(it));
  }

  private boolean isBehind(String office) {
    return assignment.owesMore(office, headOf(office));
  }

  private boolean isAway(int source) {
    return calls.isAway(state.sources.numbered(source).office);
  }

  private boolean isCurrent(Source source) {
    return state.sources.of(source.office).filter(source::equals).isPresent();
  }

  private long headOf(String office) {
    return state.sources.of(office).map(source -> source.head).orElse(0L);
  }
}
