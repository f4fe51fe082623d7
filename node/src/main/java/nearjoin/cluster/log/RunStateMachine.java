package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import nearjoin.cluster.log.RunReport.State;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Protocol;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import org.jspecify.annotations.Nullable;

/**
 * The runs, and their legal transitions:
 *
 * <pre>
 * QUEUED --begin--> RUNNING --publish--> COMPLETE
 *    \------------------\------fail----> FAILED
 * </pre>
 *
 * Runs begin in order. Under the posting protocol one runs at a time. Under the signature protocol
 * a run may begin beside older ones with the same settings and offices. A cutoff then counts for
 * all that lack one, and publishing a run fails those before it as superseded.
 */
public final class RunStateMachine {
  public static final int MAX_UNFINISHED = 32;

  private static final Pattern NIGHT_KEY = Pattern.compile("night \\d{4}-\\S+ at \\d{4}-\\S+Z");

  // The parts are unwrapped because released snapshots hold their fields side by side.
  @JsonUnwrapped private final RunTable table = new RunTable();
  @JsonUnwrapped private final KeptResults results = new KeptResults();
  @JsonUnwrapped private final JoinState joinState = new JoinState();

  /** Null unless a run is under way. */
  @JsonProperty("plan")
  private @Nullable RunPlan plan;

  /** The unfinished runs that the schedule asked for. */
  @JsonProperty("scheduled")
  private final SortedSet<Long> scheduled = new TreeSet<>();

  @JsonProperty("interim")
  private @Nullable InterimReport interim;

  public RunReport report(long run) {
    return table.report(run);
  }

  /** Empty if there is none, or it is long forgotten. */
  public Optional<RunReport> find(long run) {
    return table.find(run);
  }

  public Optional<RunReport> requestedAs(String key) {
    return table.requestedAs(key);
  }

  /** The key of a remembered run, if any begins so. */
  public Optional<String> keyStartingWith(String prefix) {
    return table.keyStartingWith(prefix);
  }

  public List<RunReport> newest(int limit) {
    return table.newest(limit);
  }

  /** Oldest first: the first is under way, or next. */
  public List<RunReport> unfinished() {
    return table.matching(report -> !report.finished());
  }

  /** Oldest first. */
  public List<RunReport> running() {
    return table.matching(report -> report.state() == State.RUNNING);
  }

  public boolean isScheduled(long run) {
    return scheduled.contains(run);
  }

  /** Whether runs are under way, and their protocol lets others begin beside them. */
  public boolean mayOverlap() {
    return plan != null && plan.protocol().overlapsRuns();
  }

  /** That of the runs under way. */
  public Protocol protocol(Attempt attempt) {
    return planOf(attempt).protocol();
  }

  /** Whether the schedule may ask for a run now. If not, the night is asked for later. */
  public boolean hasRoomForNight() {
    return unfinished().size() < (mayOverlap() ? MAX_UNFINISHED : 1);
  }

  /** Whether the leader has nothing to do until a run is asked for, or an office is back. */
  public boolean areAtRest() {
    List<RunReport> open = unfinished();
    return open.isEmpty() || (interim != null && interim.facts().run() == open.getLast().run());
  }

  /** The run that a new attempt names, to go on with those under way. */
  public OptionalLong resumable() {
    return plan == null ? OptionalLong.empty() : OptionalLong.of(plan.attempt().run());
  }

  /** The first queued run, if it may begin now. Nights that it cannot join give way to it. */
  public OptionalLong beginnable(Set<String> members, Settings settings) {
    boolean may =
        plan == null
            || canJoin(members, settings.match(), settings.protocol())
            || (mayOverlap() && running().stream().allMatch(run -> isScheduled(run.run())));
    return unfinished().stream()
        .filter(run -> may && run.state() == State.QUEUED)
        .mapToLong(RunReport::run)
        .findFirst();
  }

  public Optional<InterimReport> interim() {
    return Optional.ofNullable(interim);
  }

  public JoinState joinState() {
    return joinState;
  }

  /** Oldest first. */
  public List<RunReport> kept() {
    return results.runs().stream().map(this::report).toList();
  }

  /** Oldest first: the kept runs, and those against which they count new and gone pairs. */
  public List<RunReport> held() {
    return results.held().stream().map(this::report).toList();
  }

  /** The digests that a complete run's result had before erasures. */
  public Set<String> formerDigests(long run) {
    return results.formerDigests(run);
  }

  public Optional<RunReport> latestComplete() {
    return results.latest().map(this::report);
  }

  public long lastNumber() {
    return table.lastNumber();
  }

  /** 0 before the first. */
  public long latestCompleteNumber() {
    return results.latest().orElse(0L);
  }

  /** A complete run after the last kept one. Only release 0.4.0 has evicted such runs. */
  public Optional<RunReport> evictedLatest() {
    return results.latest().stream()
        .flatMap(kept -> after(kept).reversed().stream())
        .filter(run -> run.state() == State.COMPLETE)
        .findFirst();
  }

  /**
   * The runs after the latest complete one that the schedule asked for. Below cluster version 3,
   * only its key tells so of a run that has failed.
   */
  LongStream scheduledSinceLatest() {
    return LongStream.concat(scheduled.stream().mapToLong(it -> it), table.requestedAs(NIGHT_KEY))
        .filter(run -> run > latestCompleteNumber());
  }

  /** The run against which the next one to complete counts its pairs as new or gone. */
  public Optional<RunReport> nightBefore(boolean rerun) {
    return results.nightBefore(rerun).map(this::report);
  }

  public boolean underWay() {
    return plan != null;
  }

  /** Throws {@code NOT_LEADER} if the runs have ended, or passed to another attempt. */
  public void requireCurrent(Attempt attempt) {
    planOf(attempt);
  }

  /** The offices of the runs under way. */
  public SortedSet<String> offices(Attempt attempt) {
    return new TreeSet<>(planOf(attempt).offices());
  }

  /** Those whose cutoffs for the newest of the runs are still to be logged. */
  public Set<String> withoutCutoff(Attempt attempt) {
    Set<String> offices = offices(attempt);
    offices.removeAll(running().getLast().cutoffs().keySet());
    return offices;
  }

  /** The same for all attempts of one run, and for no other run. */
  public long identity(Attempt attempt) {
    return planOf(attempt).identity();
  }

  /** Those who drove the run before this attempt. */
  public Set<String> earlierLeaders(Attempt attempt) {
    return Set.copyOf(planOf(attempt).earlierLeaders());
  }

  public Optional<byte[]> decision(Attempt attempt, String key) {
    return Optional.ofNullable(planOf(attempt).decisions().get(key));
  }

  /** The digest of the file that this run, or else the last published one, saved as the name. */
  public Optional<String> file(Attempt attempt, String name) {
    return Optional.ofNullable(planOf(attempt).files().get(name)).or(() -> joinState.file(name));
  }

  /** The digests of the held results, and of the saved files that a run may still ask for. */
  public Set<String> files() {
    Set<String> digests = new TreeSet<>(joinState.fileDigests());
    held().forEach(run -> digests.add(run.facts().digest()));
    if (plan != null) {
      digests.addAll(plan.files().values());
    }
    return digests;
  }

  /** Whether a kept night has lost a rerun. Voters of 0.4.0 may have chosen another to go. */
  boolean lacksARerun() {
    List<Long> kept = results.runs();
    return !kept.isEmpty()
        && after(kept.getFirst()).stream()
            .anyMatch(run -> run.state() == State.COMPLETE && !kept.contains(run.run()));
  }

  List<RunReport> after(long run) {
    return table.after(run);
  }

  void request(Entry.RequestRun request, MatchSettings settings) {
    if (requestedAs(request.key()).isPresent()) {
      return;
    }
    if (unfinished().size() >= MAX_UNFINISHED) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT, MAX_UNFINISHED + " runs are waiting already. Watch one of them.");
    }
    long run = table.number(request.key());
    table.put(RunReport.queued(run, settings, request.atMillis(), request.deadlineAtMillis()));
    table.forgetOldExcept(results.held());
    results.forgetFormerDigestsExcept(table.numbers());
  }

  void begin(Entry.Begin entry, Set<String> members, Settings settings) {
    Attempt attempt = entry.attempt();
    if (plan != null && plan.attempt().run() == attempt.run()) {
      plan = plan.resumedBy(attempt);
      return;
    }
    if (!beginnable(members, settings).equals(OptionalLong.of(attempt.run()))) {
      throw superseded(attempt);
    }
    RunReport run = report(attempt.run());
    RunPlan next = RunPlan.begunBy(entry, members);
    if (!canJoin(members, settings.match(), next.protocol())) {
      failRunning(
          "Run %d, with other settings or offices, has taken its place.".formatted(run.run()),
          run.requestedAtMillis());
    }
    table.put(run.begun(results.latest().orElse(0L), settings.match()));
    plan = next;
  }

  /** Returns the cutoffs that were new. One that is logged holds for every retry. */
  Map<String, Position> logCutoffs(Entry.LogCutoffs entry) {
    Map<String, Position> fresh = new TreeMap<>(entry.cutoffs());
    fresh.keySet().retainAll(withoutCutoff(entry.attempt()));
    for (RunReport run : running()) {
      Map<String, Position> lacking = new TreeMap<>(fresh);
      lacking.keySet().removeAll(run.cutoffs().keySet());
      table.put(run.withCutoffs(lacking, entry.inputs()));
    }
    return fresh;
  }

  void decide(Entry.Decide entry) {
    planOf(entry.attempt()).decisions().put(entry.key(), entry.value());
  }

  void keep(Entry.Keep entry) {
    planOf(entry.attempt());
    joinState.keep(entry.key(), entry.value());
  }

  void offerInterim(Entry.OfferInterim entry) {
    interim = InterimReport.of(entry.result(), offices(entry.attempt()), table).orElse(interim);
  }

  void markScheduled(String key) {
    requestedAs(key).filter(run -> !run.finished()).ifPresent(run -> scheduled.add(run.run()));
  }

  void saveFile(Entry.SaveFile entry) {
    planOf(entry.attempt()).files().put(entry.name(), entry.digest());
  }

  void publish(Entry.Publish entry, int keepRuns, int clusterVersion) {
    Set<String> skipped = offices(entry.attempt());
    long run = entry.run() == 0 ? entry.attempt().run() : entry.run();
    if (report(run).state() != State.RUNNING) {
      throw superseded(entry.attempt());
    }
    skipped.removeAll(report(run).cutoffs().keySet());
    if (!skipped.isEmpty()) {
      throw new NearjoinException(
          ErrorCode.INTERNAL, "A run cannot be published without the cutoffs of " + skipped + ".");
    }
    joinState.publish(entry, planOf(entry.attempt()));
    long nightBefore = nightBefore(entry.rerun()).map(RunReport::run).orElse(0L);
    RunReport running = entry.run() == 0 ? report(run).readAsWritten() : report(run);
    table.put(running.completed(nightBefore, entry.facts(), entry.atMillis()));
    scheduled.remove(run);
    for (RunReport other : running()) {
      if (other.run() < run) {
        fail(
            other.run(),
            "Run %d was complete first, and covers this one.".formatted(run),
            entry.atMillis());
      } else {
        table.put(other.begun(run, other.settings()));
      }
    }
    plan = running().isEmpty() ? null : plan;
    interim = interim == null || interim.facts().run() <= run ? null : interim;
    List<Long> dropped = results.add(run, entry.rerun(), keepRuns);
    dropped.forEach(old -> table.put(report(old).brief()));
    results.holdBases(clusterVersion < Release.SECOND_VERSION ? List.of() : dropped, table);
  }

  /** Does nothing to a finished run. */
  void fail(long run, String reason, long atMillis) {
    RunReport report = report(run);
    if (!report.finished()) {
      table.put(report.failed(reason, atMillis).brief());
      scheduled.remove(run);
      plan = running().isEmpty() ? null : plan;
    }
  }

  void failRunning(String reason, long atMillis) {
    running().forEach(run -> fail(run.run(), reason, atMillis));
  }

  /** Fails the runs under way that already rest on the office's records. */
  void failIfCutOff(String office, String reason, long atMillis) {
    running().stream()
        .filter(run -> run.cutoffs().containsKey(office))
        .forEach(run -> fail(run.run(), reason, atMillis));
    interim = interim != null && interim.report().cutoffs().containsKey(office) ? null : interim;
  }

  /** Queued runs too: voters keep unnamed files for as long as any run is unfinished. */
  void failForErasure(long atMillis) {
    for (RunReport run : unfinished()) {
      fail(run.run(), "A record was erased during the run. Start another.", atMillis);
    }
    interim = null;
  }

  void replaceResults(Entry.ReplaceResults entry) {
    List<ResultReplacement> due = results.due(entry.replacements(), table);
    failForErasure(entry.atMillis());
    due.forEach(replacement -> results.replace(replacement, table));
  }

  void skipNumbers(long upTo) {
    table.skipNumbers(upTo);
  }

  void leaveOut(String office) {
    if (plan != null) {
      plan.offices().remove(office);
    }
  }

  private boolean canJoin(Set<String> members, MatchSettings settings, Protocol protocol) {
    return plan != null
        && plan.protocol() == protocol
        && protocol.overlapsRuns()
        && plan.offices().equals(members)
        && running().getFirst().settings().equals(settings);
  }

  private RunPlan planOf(Attempt attempt) {
    if (plan == null || !plan.attempt().equals(attempt)) {
      throw superseded(attempt);
    }
    return plan;
  }

  private static NearjoinException superseded(Attempt attempt) {
    return new NearjoinException(
        ErrorCode.NOT_LEADER, "Run " + attempt.run() + " has ended or passed to another leader.");
  }
}
