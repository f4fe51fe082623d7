package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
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
  private static final int REMEMBERED_RUNS = 1000;

  @JsonProperty("reports")
  private final NavigableMap<Long, RunReport> reports = new TreeMap<>();

  @JsonProperty("runsByKey")
  private final Map<String, Long> runsByKey = new TreeMap<>();

  /** The complete runs whose results are kept, oldest first. The last is the published pointer. */
  @JsonProperty("kept")
  private final List<Long> kept = new ArrayList<>();

  @JsonProperty("retention")
  private final Retention retention = new Retention();

  @JsonProperty("publishedFiles")
  private final Map<String, String> publishedFiles = new TreeMap<>();

  @JsonProperty("lastNumber")
  private long lastNumber;

  @JsonProperty("carry")
  private byte[] carry = new byte[0];

  @JsonProperty("owners")
  private List<String> owners = List.of();

  @JsonProperty("plan")
  private @Nullable RunPlan plan;

  @JsonProperty("carryOfSignatures")
  private boolean carryOfSignatures;

  /** The unfinished runs that the schedule asked for. */
  @JsonProperty("scheduled")
  private final Set<Long> scheduled = new TreeSet<>();

  /** What the join keeps from run to run. */
  @JsonProperty("keptValues")
  private final Map<String, byte[]> keptValues = new TreeMap<>();

  /** By run, the digests of the results that erasures have replaced. */
  @JsonProperty("formerDigests")
  private final Map<Long, Set<String>> formerDigests = new TreeMap<>();

  @JsonProperty("interim")
  private @Nullable Interim interim;

  /**
   * The interim result, and a report that stands for it.
   *
   * @param report of its run, with the cutoff as of which it has each office
   */
  public record Interim(
      @JsonProperty("facts") InterimResult facts, @JsonProperty("report") RunReport report) {}

  public RunReport report(long run) {
    RunReport report = reports.get(run);
    if (report == null) {
      throw new NearjoinException(ErrorCode.NOT_FOUND, "There is no run " + run + ".");
    }
    return report;
  }

  public Optional<RunReport> requestedAs(String key) {
    return Optional.ofNullable(runsByKey.get(key)).map(this::report);
  }

  public List<RunReport> newest(int limit) {
    return reports.descendingMap().values().stream().limit(limit).toList();
  }

  /** Oldest first: the first is under way, or next. */
  public List<RunReport> unfinished() {
    return reports.values().stream().filter(report -> !report.finished()).toList();
  }

  /** Oldest first. */
  public List<RunReport> running() {
    return reports.values().stream().filter(report -> report.state() == State.RUNNING).toList();
  }

  public boolean isScheduled(long run) {
    return scheduled.contains(run);
  }

  /** Whether the runs under way let a later one begin before they end. */
  public boolean areOverlapping() {
    return plan != null && plan.overlapping();
  }

  /** Whether the schedule may ask for a run now. If not, the night is asked for later. */
  public boolean hasRoomForNight() {
    return unfinished().size() < (areOverlapping() ? MAX_UNFINISHED : 1);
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
            || canJoin(members, settings.match(), settings.protocol() == Protocol.SIGNATURES)
            || (plan.overlapping() && running().stream().allMatch(run -> isScheduled(run.run())));
    return unfinished().stream()
        .filter(run -> may && run.state() == State.QUEUED)
        .mapToLong(RunReport::run)
        .findFirst();
  }

  public Optional<Interim> interim() {
    return Optional.ofNullable(interim);
  }

  public Optional<byte[]> keptValue(String key) {
    return Optional.ofNullable(keptValues.get(key));
  }

  /** Oldest first. */
  public List<RunReport> kept() {
    return kept.stream().map(this::report).toList();
  }

  /** The digests that a complete run's result had before erasures. */
  public Set<String> formerDigests(long run) {
    return Set.copyOf(formerDigests.getOrDefault(run, Set.of()));
  }

  public Optional<RunReport> latestComplete() {
    return kept.isEmpty() ? Optional.empty() : Optional.of(report(kept.getLast()));
  }

  /** Whether a complete run has begun the night in which this one was asked for. */
  public boolean isRerun(RunReport run, @Nullable Schedule nightly) {
    if (nightly == null || kept.isEmpty()) {
      return false;
    }
    long begun = report(retention.nights(kept).getLast()).requestedAtMillis();
    return nightly
        .latestStart(Instant.ofEpochMilli(run.requestedAtMillis()))
        .equals(nightly.latestStart(Instant.ofEpochMilli(begun)));
  }

  /** The run against which the next one to complete counts its pairs as new or gone. */
  public Optional<RunReport> nightBefore(boolean rerun) {
    return retention.nights(kept).reversed().stream()
        .skip(rerun ? 1 : 0)
        .findFirst()
        .map(this::report);
  }

  /** What the latest complete run's join left for the next, if it was of this protocol. */
  public Optional<byte[]> carry(Protocol protocol) {
    return Optional.of(carry.clone())
        .filter(_ -> carryOfSignatures == (protocol == Protocol.SIGNATURES));
  }

  /** The nodes that held a shard in the latest complete run. */
  public List<String> owners() {
    return List.copyOf(owners);
  }

  public boolean underWay() {
    return plan != null;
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
    return Optional.ofNullable(planOf(attempt).files().get(name))
        .or(() -> Optional.ofNullable(publishedFiles.get(name)));
  }

  /** The digests of the kept results, and of the saved files that a run may still ask for. */
  public Set<String> files() {
    Set<String> digests = new TreeSet<>(publishedFiles.values());
    kept().forEach(run -> digests.add(run.facts().digest()));
    if (plan != null) {
      digests.addAll(plan.files().values());
    }
    return digests;
  }

  void request(Entry.RequestRun request, MatchSettings settings) {
    if (runsByKey.containsKey(request.key())) {
      return;
    }
    if (unfinished().size() >= MAX_UNFINISHED) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT, MAX_UNFINISHED + " runs are waiting already. Watch one of them.");
    }
    long run = ++lastNumber;
    put(RunReport.queued(run, settings, request.atMillis(), request.deadlineAtMillis()));
    runsByKey.put(request.key(), run);
    reports
        .headMap(run - REMEMBERED_RUNS, true)
        .values()
        .removeIf(old -> old.finished() && !kept.contains(old.run()));
    runsByKey.values().retainAll(reports.keySet());
    formerDigests.keySet().retainAll(reports.keySet());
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
    if (!canJoin(members, settings.match(), entry.overlapping())) {
      failRunning(
          "Run %d, with other settings or offices, has taken its place.".formatted(run.run()),
          run.requestedAtMillis());
    }
    put(run.begun(kept.isEmpty() ? 0 : kept.getLast(), settings.match()));
    plan =
        new RunPlan(
            attempt,
            attempt.token(),
            new TreeSet<>(),
            new TreeSet<>(members),
            new TreeMap<>(),
            new TreeMap<>(),
            entry.overlapping());
  }

  /** Returns the cutoffs that were new. One that is logged holds for every retry. */
  Map<String, Position> logCutoffs(Entry.LogCutoffs entry) {
    Map<String, Position> fresh = new TreeMap<>(entry.cutoffs());
    fresh.keySet().retainAll(withoutCutoff(entry.attempt()));
    for (RunReport run : running()) {
      Map<String, Position> lacking = new TreeMap<>(fresh);
      lacking.keySet().removeAll(run.cutoffs().keySet());
      put(run.withCutoffs(lacking, entry.inputs()));
    }
    return fresh;
  }

  void decide(Entry.Decide entry) {
    planOf(entry.attempt()).decisions().put(entry.key(), entry.value());
  }

  void keep(Entry.Keep entry) {
    planOf(entry.attempt());
    keptValues.put(entry.key(), entry.value());
  }

  void offerInterim(Entry.OfferInterim entry) {
    InterimResult facts = entry.result();
    SortedMap<String, Position> cutoffs = new TreeMap<>();
    for (String office : offices(entry.attempt())) {
      Optional.ofNullable(reports.get(facts.behind().getOrDefault(office, facts.run())))
          .map(run -> run.cutoffs().get(office))
          .ifPresent(cutoff -> cutoffs.put(office, cutoff));
    }
    // A run that has failed meanwhile has lost its cutoffs. The leader then offers another result.
    boolean outdated =
        facts.behind().values().stream()
            .map(reports::get)
            .anyMatch(run -> run != null && run.state() == State.FAILED);
    if (report(facts.run()).state() == State.RUNNING && !outdated) {
      interim = new Interim(facts, report(facts.run()).asOf(cutoffs));
    }
  }

  void markScheduled(String key) {
    requestedAs(key).filter(run -> !run.finished()).ifPresent(run -> scheduled.add(run.run()));
  }

  void saveFile(Entry.SaveFile entry) {
    planOf(entry.attempt()).files().put(entry.name(), entry.digest());
  }

  void publish(Entry.Publish entry, int keepRuns) {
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
    carryOfSignatures = areOverlapping();
    publishedFiles.putAll(planOf(entry.attempt()).files());
    long nightBefore = nightBefore(entry.rerun()).map(RunReport::run).orElse(0L);
    RunReport running = entry.run() == 0 ? report(run).readAsWritten() : report(run);
    put(running.completed(nightBefore, entry.facts(), entry.atMillis()));
    carry = entry.carry();
    owners = entry.owners();
    scheduled.remove(run);
    for (RunReport other : running()) {
      if (other.run() < run) {
        fail(
            other.run(),
            "Run %d was complete first, and covers this one.".formatted(run),
            entry.atMillis());
      } else {
        put(other.begun(run, other.settings()));
      }
    }
    plan = running().isEmpty() ? null : plan;
    interim = interim == null || interim.facts().run() <= run ? null : interim;
    retention.add(kept, run, entry.rerun(), keepRuns).forEach(old -> put(report(old).brief()));
  }

  /** Does nothing to a finished run. */
  void fail(long run, String reason, long atMillis) {
    RunReport report = report(run);
    if (!report.finished()) {
      put(report.failed(reason, atMillis).brief());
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
    List<ResultReplacement> due =
        entry.replacements().stream()
            .filter(it -> kept.contains(it.run()) && !report(it.run()).facts().equals(it.facts()))
            .toList();
    if (due.stream().anyMatch(it -> !report(it.run()).facts().digest().equals(it.from()))) {
      throw new NearjoinException(
          ErrorCode.SUPERSEDED, "Another erasure has changed the results meanwhile.");
    }
    failForErasure(entry.atMillis());
    for (ResultReplacement replacement : due) {
      formerDigests
          .computeIfAbsent(replacement.run(), _ -> new TreeSet<>())
          .add(replacement.from());
      put(report(replacement.run()).with(replacement.facts()));
    }
  }

  void skipNumbers(long upTo) {
    lastNumber = Math.max(lastNumber, upTo);
  }

  void leaveOut(String office) {
    if (plan != null) {
      plan.offices().remove(office);
    }
  }

  private boolean canJoin(Set<String> members, MatchSettings settings, boolean overlapping) {
    return plan != null
        && plan.overlapping()
        && overlapping
        && plan.offices().equals(members)
        && running().getFirst().settings().equals(settings);
  }

  private RunPlan planOf(Attempt attempt) {
    if (plan == null || !plan.attempt().equals(attempt)) {
      throw superseded(attempt);
    }
    return plan;
  }

  private void put(RunReport report) {
    reports.put(report.run(), report);
  }

  private static NearjoinException superseded(Attempt attempt) {
    return new NearjoinException(
        ErrorCode.NOT_LEADER, "Run " + attempt.run() + " has ended or passed to another leader.");
  }
}
