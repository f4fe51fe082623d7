package nearjoin.join.signatures.leader;

import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import nearjoin.join.signatures.runtime.Mailbox;
import nearjoin.join.signatures.runtime.PeerCalls;
import nearjoin.join.signatures.runtime.ReachProbe;
import nearjoin.join.signatures.runtime.SignatureContext;

/**
 * Tells an absent office from one that only a cell's owner cannot reach. A move may cost a resend,
 * so it takes fresh answers: from the office, from the owner, and from those that could take over.
 */
final class Reachability implements AutoCloseable {
  /** An owner without a route may await every office, and a few show that as well as all. */
  private static final int MOST_PROBED = 8;

  private static final int MOST_CANDIDATES = 32;

  private static final int LEAST_GAP_TICKS = 2;

  /**
   * What is known of an office that the owner awaits.
   *
   * @param cut whether it answers the leader, and not the owner
   * @param reachedBy the candidates that it then answers
   */
  private record Finding(boolean cut, Set<String> reachedBy) {
    static final Finding NOT_CUT = new Finding(false, Set.of());
  }

  private record Dated(Finding finding, long sinceNanos, long dueNanos) {}

  private final SignatureContext node;
  private final String owner;
  private final PeerCalls calls;
  private final Map<String, Dated> byOffice = new HashMap<>();

  /** It outlasts a wait, since an office on a bad link is awaited again and again. */
  private final Map<String, CutEvidence> evidence = new HashMap<>();

  Reachability(SignatureContext node, Mailbox mailbox, String owner) {
    this.node = node;
    this.owner = owner;
    calls = new PeerCalls(node, mailbox);
  }

  void follow(Set<String> awaited, List<String> candidates) {
    byOffice.keySet().stream().filter(it -> !awaited.contains(it)).forEach(calls::forget);
    byOffice.keySet().retainAll(awaited);
    awaited.stream()
        .filter(it -> !byOffice.containsKey(it))
        .forEach(it -> note(it, Finding.NOT_CUT));
    long now = System.nanoTime();
    long busy = awaited.stream().filter(it -> !calls.isFree(it)).count();
    byOffice.entrySet().stream()
        .filter(it -> now - it.getValue().dueNanos() >= 0 && calls.isFree(it.getKey()))
        .sorted(Comparator.comparingLong(it -> it.getValue().dueNanos() - now))
        .limit(Math.max(0, MOST_PROBED - busy))
        .map(Map.Entry::getKey)
        .forEach(
            office ->
                calls.start(
                    office,
                    () -> probe(office, candidates),
                    found -> note(office, found),
                    _ -> note(office, Finding.NOT_CUT)));
  }

  /** For how long the owner has been cut off from an office that another candidate reaches. */
  Duration cutOffFor() {
    return byOffice.entrySet().stream()
        .filter(it -> !betterFor(it.getKey()).isEmpty())
        .map(it -> Duration.ofNanos(System.nanoTime() - it.getValue().sinceNanos()))
        .max(Comparator.naturalOrder())
        .orElse(Duration.ZERO);
  }

  /** False for a node that reaches none of those offices either. */
  boolean mayDoBetter(String other) {
    return avoidable().findAny().isEmpty() || avoidable().anyMatch(it -> it.contains(other));
  }

  /** The offices that the owner awaits, with truer reasons where there are any. */
  Map<String, String> explain(Map<String, String> awaited) {
    Map<String, String> reasons = new TreeMap<>(awaited);
    byOffice.forEach(
        (office, known) -> {
          if (known.finding().cut()) {
            reasons.replace(office, "It answers the leader, but " + owner + " cannot reach it.");
          }
        });
    return reasons;
  }

  @Override
  public void close() {
    calls.close();
  }

  private Stream<Set<String>> avoidable() {
    return byOffice.keySet().stream().map(this::betterFor).filter(it -> !it.isEmpty());
  }

  private Set<String> betterFor(String office) {
    return evidence.getOrDefault(office, CutEvidence.NONE).proven();
  }

  private Finding probe(String office, Collection<String> candidates) throws InterruptedException {
    if (!ReachProbe.reaches(node, office) || ReachProbe.ask(node, owner, office)) {
      return Finding.NOT_CUT;
    }
    List<String> others =
        candidates.stream().filter(it -> !it.equals(owner)).limit(MOST_CANDIDATES).toList();
    return new Finding(true, ReachProbe.reaching(node, others, office));
  }

  /** The longer a finding has held, the more seldom it is checked. */
  private void note(String office, Finding found) {
    long now = System.nanoTime();
    evidence.put(office, evidence.getOrDefault(office, CutEvidence.NONE).and(found.reachedBy()));
    Dated last = byOffice.get(office);
    boolean holds =
        last != null && last.finding().reachedBy().isEmpty() == found.reachedBy().isEmpty();
    long since = last != null && holds ? last.sinceNanos() : now;
    Duration gap =
        node.timing().pauseAfter(Duration.ofNanos(now - since)).plus(node.ticks(LEAST_GAP_TICKS));
    byOffice.put(office, new Dated(found, since, now + gap.toNanos()));
  }
}
