package nearjoin.cluster.log.witnessing;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import nearjoin.cluster.history.LogHistory;
import nearjoin.cluster.history.LogMark;
import nearjoin.cluster.history.Quorum;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.net.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * The leader's dealings with the run log's witnesses: it has them hold each change, asks them after
 * a start, and replaces the silent. All that must outlast it is in the {@link LogHistory}.
 */
public final class Witnessing implements AutoCloseable {

  /** By default an idle panel is called every ten minutes, if others could take a place on it. */
  private static final int LULLS_BETWEEN_LOOKS = 10;

  /** So many are tried at a time for a place on the panel. */
  private static final int TRIED_AT_ONCE = 3 * PanelChoice.SIZE;

  private static final int NAMED_IN_A_MESSAGE = 5;

  private final RunLog log;
  private final Transport transport;
  private final Timing timing;
  private final InstantSource clock;
  private final Holders holders;
  private final BackgroundTask task;
  private final Lock reporting = new ReentrantLock();

  /** Marks that members or clients have shown, and that the log has yet to be told of. */
  private final Set<LogMark> news = ConcurrentHashMap.newKeySet();

  /** By the epoch of the doubt, and then by member. */
  private final Map<Long, Map<String, MarkCalls.Shown>> shown = new ConcurrentHashMap<>();

  private volatile Round lastRound = Round.NONE;
  private volatile boolean wanted;

  // Only the task uses these.
  private Instant lastTry = Instant.EPOCH;
  private Instant lastCalm;
  private Instant lastLook = Instant.EPOCH;
  private @Nullable Roster lookedAt;
  private long broadcastRun = -1;

  /**
   * The last try to have a mark held.
   *
   * @param silent a few of those that it lacked, if it failed
   */
  private record Round(Instant end, List<String> silent) {

    static final Round NONE = new Round(Instant.EPOCH, List.of());

    @Nullable String failure() {
      return silent.isEmpty()
          ? null
          : "The run log takes no change while most of its witnesses are silent, such as %s. Start them. If they are lost for good, trust this voter."
              .formatted(String.join(", ", silent));
    }
  }

  /** What one state of the log asks of the witnesses. */
  private record View(Roster roster, List<LogMark> chain, long held, List<String> panel) {

    static Optional<View> of(LogState state) {
      return state
          .history()
          .filter(it -> !it.chain().isEmpty())
          .map(it -> new View(state.roster(), it.chain(), it.held(), it.panel().orElse(List.of())));
    }

    LogMark mark() {
      return chain.getLast();
    }
  }

  /**
   * @param clock must never be set back
   */
  public Witnessing(RunLog log, Transport transport, Timing timing, InstantSource clock) {
    this.log = log;
    this.transport = transport;
    this.timing = timing;
    this.clock = clock;
    lastCalm = clock.instant();
    holders = new Holders(transport, timing, this::agreesWith);
    task = new BackgroundTask(transport.self() + " tends the log's witnesses", timing, this::step);
  }

  public void start() {
    task.start();
  }

  @Override
  public void close() {
    task.close();
  }

  /** Why the last change was refused, or is not held yet. */
  public Optional<String> problem() {
    return Optional.ofNullable(lastRound.failure());
  }

  public List<String> silent() {
    return lastRound.silent();
  }

  /** Somebody waits for the log, so a pause between two tries ends early. */
  public void hurry() {
    wanted = true;
  }

  /**
   * Comes before a change is logged. One that is logged and not held stops all reads, so the
   * witnesses must have answered just now.
   */
  public void requirePresent() throws InterruptedException {
    Round before = lastRound;
    inTurn(
        () -> {
          if (lastRound.failure() != null || lastRound.equals(before)) {
            report(true);
          }
        });
  }

  /** Returns once the log notes that all its changes so far are held. */
  public void settle() throws InterruptedException {
    long count = log.read(state -> state.history().map(it -> it.last().count()).orElse(0L));
    inTurn(
        () -> {
          if (log.read(View::of).filter(it -> it.held() < count).isPresent()) {
            report(false);
          }
        });
  }

  /** The entry by which an operator lets the log go on, with the witnesses that answer now. */
  public Entry acceptance(long atMillis) throws InterruptedException {
    Roster roster = log.read(LogState::roster);
    Map<String, MarkCalls.Shown> answers = new ConcurrentHashMap<>();
    ask(roster, answers);
    logNews();
    Optional<View> view = log.read(View::of);
    Set<String> present = Set.copyOf(answers.keySet());
    if (view.isPresent()) {
      // One that answers may have a full disk.
      present = holders.ableAmong(present, view.get().chain());
    }
    List<String> panel = view.map(View::panel).orElse(List.of());
    return new Entry.AcceptLostEntries(
        log.read(LogState::logQuorum).isHeldBy(present)
            ? null
            : PanelChoice.among(roster, panel, present::contains),
        atMillis);
  }

  /** Changes that come together share a round. While rounds fail, only the task waits for one. */
  private void inTurn(Parallel.Job job) throws InterruptedException {
    Round before = lastRound;
    reporting.lockInterruptibly();
    try {
      String failure = lastRound.failure();
      if (failure != null && !lastRound.equals(before)) {
        throw new NearjoinException(ErrorCode.NOT_LEADER, failure);
      }
      job.run();
    } finally {
      reporting.unlock();
    }
  }

  /**
   * Has a quorum hold the last mark. The code of a failure says that the change may yet count.
   *
   * @param asTest whether it only needs to know that there is a quorum
   */
  private void report(boolean asTest) throws InterruptedException {
    Parallel.Both<Optional<View>, Quorum> now =
        log.read(state -> new Parallel.Both<>(View.of(state), state.logQuorum()));
    View view = now.first().orElse(null);
    Quorum quorum = now.second();
    if (view == null
        || (asTest && view.held() == view.mark().count() && quorum.isHeldBy(Set.of()))) {
      lastRound = new Round(clock.instant(), List.of());
      return;
    }
    Set<String> holding = new HashSet<>();
    Set<String> preferred = quorum.preferred();
    // A witness that is not needed is awaited too.
    holders.tell(
        preferred,
        view.chain(),
        holding,
        some -> quorum.isHeldBy(some) && (asTest || !some.isEmpty()));
    if (!quorum.isHeldBy(holding)) {
      Set<String> others = quorum.members();
      others.removeAll(preferred);
      holders.tell(others, view.chain(), holding, quorum::isHeldBy);
    }
    logNews();
    log.read(LogState::requireWhole);
    Round round =
        new Round(
            clock.instant(),
            quorum.isHeldBy(holding)
                ? List.of()
                : quorum.members().stream()
                    .filter(it -> !holding.contains(it))
                    .limit(NAMED_IN_A_MESSAGE)
                    .toList());
    lastRound = round;
    String failure = round.failure();
    if (failure != null) {
      throw new NearjoinException(ErrorCode.NOT_LEADER, failure);
    } else if (view.held() < view.mark().count()) {
      log.append(new Entry.NoteHeld(view.mark()));
    }
  }

  /** Keeps those that the log may lack, for {@link #logNews}. */
  public boolean agreesWith(List<LogMark> marks) {
    return log.read(
        state -> {
          LogHistory history = state.history().orElseGet(LogHistory::new);
          marks.stream().filter(history::isNews).forEach(news::add);
          return marks.stream().noneMatch(history::lacks);
        });
  }

  public boolean hasNews() {
    return !news.isEmpty();
  }

  /** The log judges each again, since this copy may have been behind. */
  public void logNews() throws InterruptedException {
    for (LogMark mark : Set.copyOf(news)) {
      if (log.read(state -> state.history().filter(it -> it.isNews(mark)).isPresent())) {
        log.submit(new Entry.NoteLostEntries(mark, clock.millis()));
      }
      news.remove(mark);
    }
  }

  private boolean step() throws InterruptedException {
    if (hasNews() && log.obstacle().isEmpty()) {
      // A follower's receipts are mostly just ahead of its copy.
      var _ = log.readCommitted(LogState::founded);
      logNews();
    }
    if (!log.leads() || log.obstacle().isPresent() || log.read(LogState::history).isEmpty()) {
      lastRound = Round.NONE;
      lastCalm = clock.instant();
      return false;
    }
    long doubt = log.read(state -> state.history().orElseThrow().doubt().orElse(0));
    boolean owes =
        lastRound.failure() != null
            || log.read(View::of).filter(it -> it.held() < it.mark().count()).isPresent();
    if (log.read(state -> state.history().orElseThrow().hasLostChanges())) {
      lastRound = Round.NONE;
    } else if (doubt != 0) {
      tryIfDue(() -> inquire(doubt));
    } else if (owes) {
      tryIfDue(this::reportAgain);
    } else {
      shown.clear();
      broadcast();
      tendPanel();
    }
    return false;
  }

  /** The longer that the trouble has lasted, the longer it rests between two tries. */
  private void tryIfDue(Parallel.Job job) throws InterruptedException {
    if (wanted || hasPassed(lastTry, timing.pauseAfter(Duration.between(lastCalm, lastTry)))) {
      wanted = false;
      try {
        job.run();
      } finally {
        lastTry = clock.instant();
      }
    }
  }

  private void reportAgain() throws InterruptedException {
    try {
      requirePresent();
      settle();
    } catch (NearjoinException e) {
      if (lastRound.failure() == null) {
        throw e;
      }
    }
  }

  private void inquire(long doubt) throws InterruptedException {
    shown.keySet().retainAll(Set.of(doubt));
    Map<String, MarkCalls.Shown> answers =
        shown.computeIfAbsent(doubt, _ -> new ConcurrentHashMap<>());
    ask(log.read(LogState::roster), answers);
    Map<String, MarkCalls.Shown> heard = Map.copyOf(answers);
    logNews();
    Set<String> ranOn =
        heard.entrySet().stream()
            .filter(it -> it.getValue().ranOn())
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    if (log.read(LogState::logQuorum).isHeard(heard.keySet(), ranOn)) {
      log.append(new Entry.ConfirmHistory(doubt));
    }
  }

  /** Asks the voters too, whose other disks may show more. An answer counts even if it is late. */
  private void ask(Roster roster, Map<String, MarkCalls.Shown> answers)
      throws InterruptedException {
    Set<String> members = log.read(LogState::logQuorum).members();
    members.addAll(roster.members().keySet());
    members.removeAll(answers.keySet());
    var _ =
        Parallel.askEachUntilQuiet(
            members,
            timing.slowLeader(),
            member -> {
              MarkCalls.Shown answer =
                  MarkCalls.SHOW.ask(
                      transport, member, Call.Nothing.NOTHING, timing.briefPatience());
              var _ = agreesWith(answer.marks());
              answers.put(member, answer);
              return member;
            });
  }

  /** Every member is told the mark of a new result, so that it takes more to hide its loss. */
  private void broadcast() throws InterruptedException {
    long run = log.read(state -> state.runs().latestCompleteNumber());
    Optional<View> view = log.read(View::of);
    if (view.isPresent() && broadcastRun >= 0 && run != broadcastRun) {
      List<String> others =
          view.get().roster().members().keySet().stream()
              .filter(it -> !holders.holds(it, view.get().mark()))
              .toList();
      holders.tell(others, view.get().chain(), new HashSet<>(), _ -> true);
    }
    broadcastRun = run;
  }

  private void tendPanel() throws InterruptedException {
    Roster roster = log.read(LogState::roster);
    Optional<List<String>> named = log.read(state -> state.history().orElseThrow().panel());
    List<String> panel = named.orElse(List.of());
    Optional<View> view = log.read(View::of);
    if (view.isEmpty()) {
      // The upgrade itself must be held, and the members have no mark to answer for yet.
      log.append(new Entry.NameLogWitnesses(PanelChoice.next(roster, named, _ -> true)));
      return;
    }
    LogMark mark = view.get().mark();
    List<String> candidates = roster.logWitnessCandidates();
    boolean isCalm =
        named.isPresent()
            && panel.size() >= Math.min(PanelChoice.SIZE, candidates.size())
            && candidates.containsAll(panel)
            && panel.stream().noneMatch(holders::isSilent);
    boolean isNew = !roster.equals(lookedAt);
    if (isCalm || isNew) {
      lastCalm = clock.instant();
    }
    Duration rest =
        isCalm
            ? timing.lull().multipliedBy(LULLS_BETWEEN_LOOKS)
            : timing.pauseAfter(Duration.between(lastCalm, lastLook));
    if (isNew || (hasPassed(lastLook, rest) && (!isCalm || candidates.size() > panel.size()))) {
      Set<String> present =
          look(view.get(), it -> isNew && panel.contains(it) && holders.holds(it, mark));
      lookedAt = roster;
      lastLook = clock.instant();
      List<String> next = PanelChoice.next(roster, named, present::contains);
      if (!named.equals(Optional.of(next)) && Quorum.Group.of(next).isHeldBy(present)) {
        log.append(new Entry.NameLogWitnesses(next));
      }
    }
  }

  /** Calls the best candidates, a few at a time, until enough have answered for a whole panel. */
  private Set<String> look(View view, Predicate<String> isKnown) throws InterruptedException {
    List<String> ranked =
        PanelChoice.ranked(view.roster(), view.panel()).stream().map(Member::office).toList();
    Set<String> holding = new HashSet<>();
    int from = 0;
    for (int to = Math.min(view.panel().size(), ranked.size());
        from < ranked.size() && holding.size() < PanelChoice.SIZE;
        from = to, to = Math.min(to + TRIED_AT_ONCE, ranked.size())) {
      List<String> some = ranked.subList(from, to);
      some.stream().filter(isKnown).forEach(holding::add);
      holders.tell(
          some.stream().filter(isKnown.negate()).toList(), view.chain(), holding, _ -> false);
    }
    return holding;
  }

  private boolean hasPassed(Instant since, Duration time) {
    return !clock.instant().isBefore(since.plus(time));
  }
}
