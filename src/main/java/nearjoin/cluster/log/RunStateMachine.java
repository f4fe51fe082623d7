package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import nearjoin.cluster.log.RunReport.State;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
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
 * One runs at a time, in order, so the base of a run is still the latest when it is published.
 */
public final class RunStateMachine {
  private static final int MAX_UNFINISHED = 32;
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
  public List<RunReport> kept() {
    return kept.stream().map(this::report).toList();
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

  /** What the latest complete run's join left for the next. */
  public byte[] carry() {
    return carry.clone();
  }

  /** The nodes that held a shard in the latest complete run. */
  public List<String> owners() {
    return List.copyOf(owners);
  }

  public boolean underWay() {
    return plan != null;
  }

  /** The offices of the attempt's run whose cutoffs are still to be logged. */
  public Set<String> withoutCutoff(Attempt attempt) {
    Set<String> offices = new TreeSet<>(planOf(attempt).offices());
    offices.removeAll(report(attempt.run()).cutoffs().keySet());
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
  }

  void begin(Attempt attempt, Set<String> members, MatchSettings settings) {
    List<RunReport> unfinished = unfinished();
    if (unfinished.isEmpty() || unfinished.getFirst().run() != attempt.run()) {
      throw superseded(attempt);
    }
    if (plan == null) {
      put(unfinished.getFirst().begun(kept.isEmpty() ? 0 : kept.getLast(), settings));
      plan =
          new RunPlan(
              attempt,
              attempt.token(),
              new TreeSet<>(),
              new TreeSet<>(members),
              new TreeMap<>(),
              new TreeMap<>());
    } else {
      plan.earlierLeaders().add(plan.attempt().leader());
      plan =
          new RunPlan(
              attempt,
              plan.identity(),
              plan.earlierLeaders(),
              plan.offices(),
              plan.decisions(),
              plan.files());
    }
  }

  /** Returns the cutoffs that were new. One that is logged holds for every retry. */
  Map<String, Position> logCutoffs(Entry.LogCutoffs entry) {
    Map<String, Position> fresh = new TreeMap<>(entry.cutoffs());
    fresh.keySet().retainAll(withoutCutoff(entry.attempt()));
    put(report(entry.attempt().run()).withCutoffs(fresh, entry.inputs()));
    return fresh;
  }

  void decide(Entry.Decide entry) {
    planOf(entry.attempt()).decisions().put(entry.key(), entry.value());
  }

  void saveFile(Entry.SaveFile entry) {
    planOf(entry.attempt()).files().put(entry.name(), entry.digest());
  }

  void publish(Entry.Publish entry, int keepRuns) {
    Set<String> skipped = withoutCutoff(entry.attempt());
    if (!skipped.isEmpty()) {
      throw new NearjoinException(
          ErrorCode.INTERNAL, "A run cannot be published without the cutoffs of " + skipped + ".");
    }
    long run = entry.attempt().run();
    publishedFiles.putAll(planOf(entry.attempt()).files());
    long nightBefore = nightBefore(entry.rerun()).map(RunReport::run).orElse(0L);
    put(report(run).completed(nightBefore, entry.facts(), entry.atMillis()));
    carry = entry.carry();
    owners = entry.owners();
    plan = null;
    retention.add(kept, run, entry.rerun(), keepRuns).forEach(old -> put(report(old).brief()));
  }

  /** Does nothing to a finished run. */
  void fail(long run, String reason, long atMillis) {
    RunReport report = report(run);
    if (report.state() == State.RUNNING) {
      plan = null;
    }
    if (!report.finished()) {
      put(report.failed(reason, atMillis).brief());
    }
  }

  /** Fails the run under way if it already rests on the office's records. */
  void failIfCutOff(String office, String reason, long atMillis) {
    if (plan != null && report(plan.attempt().run()).cutoffs().containsKey(office)) {
      fail(plan.attempt().run(), reason, atMillis);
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
