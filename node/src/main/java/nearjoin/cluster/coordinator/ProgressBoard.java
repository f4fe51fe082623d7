package nearjoin.cluster.coordinator;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import nearjoin.cluster.coordinator.Progress.Awaited;
import nearjoin.cluster.resultstore.Waits;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.retry.RetryPolicy;
import nearjoin.join.OpenRuns;

/** Keeps track of where one run stands, and of who holds it up since when. */
final class ProgressBoard implements Waits {
  private static final int NAMED_IN_A_REASON = 5;
  private static final String CUTOFF = "cutoff";

  private final VoterContext context;
  private final long run;
  private final Map<String, Awaited> awaited = new TreeMap<>();

  /** Those whom an overlapping join waits for, while the cutoff round waits for others. */
  private final Map<String, Awaited> awaitedByJoin = new TreeMap<>();

  private final Set<String> everAwaited = new TreeSet<>();

  /**
   * Since when those were awaited whom the last attempt left waiting, and this one has yet to ask.
   */
  private final Map<String, Long> inheritedSince = new TreeMap<>();

  private final Map<String, Long> diskFailsSinceNanos = new TreeMap<>();
  private final long startNanos = System.nanoTime();
  private volatile boolean hasOfferedInterim;
  private String detail = "";
  private String phase = CUTOFF;
  private List<String> owners = List.of();

  ProgressBoard(VoterContext context, long run) {
    this.context = context;
    this.run = run;
  }

  /** For an attempt that takes over open runs, so that a long wait does not look new. */
  void goOnFrom(ProgressBoard earlier) {
    Map<String, Long> since = earlier.waitingSince();
    synchronized (this) {
      inheritedSince.putAll(since);
    }
  }

  private synchronized Map<String, Long> waitingSince() {
    Map<String, Long> since = new TreeMap<>(inheritedSince);
    allAwaited().forEach(it -> since.put(it.office(), it.sinceMillis()));
    return since;
  }

  /** Those that are awaited now, and all that have been during this attempt. */
  record Absences(Set<String> current, Set<String> ever) {}

  synchronized Absences absences() {
    return new Absences(Set.copyOf(awaited.keySet()), Set.copyOf(everAwaited));
  }

  Duration age() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  boolean hasOfferedInterim() {
    return hasOfferedInterim;
  }

  void noteInterim() {
    hasOfferedInterim = true;
  }

  synchronized Progress progress() {
    return new Progress(run, phase, detail, owners, allAwaited());
  }

  synchronized void report(String newPhase, List<String> newOwners, Map<String, String> reasons) {
    phase = newPhase;
    owners = List.copyOf(newOwners);
    awaited.keySet().retainAll(reasons.keySet());
    reasons.forEach((office, reason) -> await(office, reason, context.clock().millis()));
  }

  synchronized void enter(String newPhase) {
    report(newPhase, owners, Map.of());
    awaitedByJoin.clear();
    detail = "";
  }

  /** The join works on the cutoffs that are in, but a run is shown in its earliest open phase. */
  synchronized void report(OpenRuns.Status status, boolean hasAllCutoffs) {
    phase = hasAllCutoffs ? status.phase() : CUTOFF;
    detail = status.detail();
    owners = status.owners();
    awaitedByJoin.keySet().retainAll(status.awaited().keySet());
    status
        .awaited()
        .forEach((office, reason) -> note(awaitedByJoin, office, reason, context.clock().millis()));
  }

  /**
   * Like {@link #retryUntilSuccess}, for an office without which all other work goes on, whatever
   * ails it.
   */
  <T> T waitOut(String office, RetryPolicy.Request<T> request) throws InterruptedException {
    long sinceMillis = context.clock().millis();
    long sinceNanos = System.nanoTime();
    for (int failures = 0; ; failures++) {
      try {
        T answer = request.make();
        arrived(office);
        return answer;
      } catch (NearjoinException e) {
        if (e.code() == ErrorCode.SUPERSEDED) {
          throw e;
        }
        await(office, String.valueOf(e.getMessage()), sinceMillis);
        Thread.sleep(
            context
                .timing()
                .pauseForAbsent(e, failures, Duration.ofNanos(System.nanoTime() - sinceNanos)));
      }
    }
  }

  /** Repeats a request to a node while that can help, and names the node as awaited meanwhile. */
  @Override
  public <T> T retryUntilSuccess(String node, RetryPolicy.Request<T> request)
      throws InterruptedException {
    long sinceMillis = context.clock().millis();
    T answer =
        context.timing().retries().untilAnswered(request, e -> noteFailure(node, e, sinceMillis));
    arrived(node);
    return answer;
  }

  /** For how long the run has been waiting for the leader's own disk. */
  synchronized Duration ownDiskHasFailedFor() {
    Long since = diskFailsSinceNanos.get(context.self());
    return since == null ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - since);
  }

  /** Names a node that has neither answered nor failed yet. */
  synchronized void awaitSilent(String node, long sinceMillis) {
    awaited.putIfAbsent(node, new Awaited(node, "It has not answered.", since(node, sinceMillis)));
  }

  @Override
  public synchronized void arrived(String node) {
    awaited.remove(node);
    inheritedSince.remove(node);
    diskFailsSinceNanos.remove(node);
  }

  /** The end of a sentence that says where the run stopped. */
  synchronized String whereStopped() {
    String named =
        allAwaited().stream()
            .limit(NAMED_IN_A_REASON)
            .map(
                one ->
                    " It waited for %s since %s: %s"
                        .formatted(
                            one.office(),
                            Instant.ofEpochSecond(one.sinceMillis() / 1000),
                            one.reason()))
            .collect(Collectors.joining());
    int others = allAwaited().size() - NAMED_IN_A_REASON;
    return "in the phase '%s'.%s%s%s"
        .formatted(
            phase,
            named,
            others > 0 ? " It waited for " + others + " more." : "",
            named.isEmpty() ? (" " + detail).stripTrailing() : "");
  }

  private synchronized void noteFailure(String node, NearjoinException failure, long sinceMillis) {
    await(node, String.valueOf(failure.getMessage()), sinceMillis);
    if (failure.code() == ErrorCode.DISK_FAILED) {
      diskFailsSinceNanos.putIfAbsent(node, System.nanoTime());
    }
  }

  private synchronized void await(String node, String reason, long sinceMillis) {
    note(awaited, node, reason, sinceMillis);
  }

  private long since(String node, long seenMillis) {
    return Objects.requireNonNullElse(inheritedSince.remove(node), seenMillis);
  }

  private List<Awaited> allAwaited() {
    Map<String, Awaited> all = new TreeMap<>(awaitedByJoin);
    all.putAll(awaited);
    return List.copyOf(all.values());
  }

  private void note(Map<String, Awaited> awaited, String node, String reason, long sinceMillis) {
    everAwaited.add(node);
    awaited.merge(
        node,
        new Awaited(node, reason, since(node, sinceMillis)),
        (earlier, _) -> new Awaited(node, reason, earlier.sinceMillis()));
  }
}
