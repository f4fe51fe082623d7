package nearjoin.cluster.coordinator;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import nearjoin.cluster.log.RunStateMachine;
import nearjoin.cluster.log.RunTraffic;
import nearjoin.net.transport.Traffic;
import nearjoin.net.transport.Traffic.Bytes;
import nearjoin.net.transport.Traffic.Flow;
import org.jspecify.annotations.Nullable;

/**
 * One node's share of a run's byte count. Both ends see a byte, and exactly one reports it:
 *
 * <ul>
 *   <li>the leader, if it is either end, since it shook hands with an office before that office
 *       knew of the run;
 *   <li>else the receiver, if the sender lost its counters by a restart or is down;
 *   <li>else the sender.
 * </ul>
 */
public final class TrafficMeter {
  private final String self;
  private final Traffic traffic;
  private final Predicate<String> isNeighbour;
  private final NavigableMap<Long, Long> sentAtStart = new TreeMap<>();
  private final NavigableMap<Long, Long> sentAtEnd = new TreeMap<>();
  private long markedRun;

  /** The counters at the start of each run that may still be open. One cut may begin several. */
  private final NavigableMap<Long, Map<Flow, Bytes>> marks = new TreeMap<>();

  /**
   * Asks for a node's share.
   *
   * @param leader null if the leader itself lost its counters
   * @param unmarked the nodes that cannot say what they sent
   */
  public record Question(
      @JsonProperty("run") long run,
      @JsonProperty("base") long base,
      @JsonProperty("leader") @Nullable String leader,
      @JsonProperty("unmarked") Set<String> unmarked) {}

  /**
   * A node's share.
   *
   * @param marked whether the node has been counting since the run began
   * @param withinSiteBytes the part of its share that stayed at its site
   */
  public record Reading(
      @JsonProperty("marked") boolean marked,
      @JsonProperty("byPhase") Map<String, Long> byPhase,
      @JsonProperty("link") RunTraffic.Link link,
      @JsonProperty("failedRunsBytes") long failedRunsBytes,
      @JsonProperty("otherBytes") long otherBytes,
      @JsonProperty("withinSiteBytes") @JsonInclude(JsonInclude.Include.NON_DEFAULT)
          long withinSiteBytes) {}

  public TrafficMeter(String self, Traffic traffic, Predicate<String> isNeighbour) {
    this.isNeighbour = isNeighbour;
    this.self = self;
    this.traffic = traffic;
  }

  /** Notes that the run begins now, unless it began here earlier. */
  public synchronized void mark(long run) {
    if (run > markedRun) {
      markedRun = run;
      Map<Flow, Bytes> mark = traffic.snapshot();
      marks.put(run, mark);
      marks.headMap(run - OpenNights.DEADLINE.toDays() - RunStateMachine.MAX_UNFINISHED).clear();
      sentAtStart.put(run, mark.values().stream().mapToLong(Bytes::sent).sum());
    }
  }

  /** The newest run that has begun here, or 0. */
  public synchronized long markedRun() {
    return markedRun;
  }

  /** What this node has sent since the run began here, or 0 if it has not. */
  public synchronized long sentIn(long run) {
    long sent = traffic.total().sent();
    return sent - sentAtStart.getOrDefault(run, sent);
  }

  /** Whether any other peer is unmarked makes no difference to this node's reading. */
  public synchronized String[] sendersIn(long run) {
    Map<Flow, Bytes> mark = markOf(run);
    return traffic.snapshot().entrySet().stream()
        .filter(
            it -> it.getValue().received() > mark.getOrDefault(it.getKey(), Bytes.NONE).received())
        .map(it -> it.getKey().peer())
        .distinct()
        .toArray(String[]::new);
  }

  public synchronized Reading read(Question question) {
    marks.headMap(question.run()).clear();
    boolean hasMark = !marks.isEmpty();
    Map<Flow, Bytes> mark = markOf(question.run());
    boolean marked = hasMark && !question.unmarked().contains(self);
    Map<String, Long> byPhase = new TreeMap<>();
    Bytes link = Bytes.NONE;
    long withinSite = 0;
    for (Map.Entry<Flow, Bytes> flow : traffic.snapshot().entrySet()) {
      // A node without a mark started during the run, so all that it has seen belongs to it.
      Bytes before = mark.getOrDefault(flow.getKey(), Bytes.NONE);
      Bytes now = flow.getValue();
      Bytes moved = new Bytes(now.sent() - before.sent(), now.received() - before.received());
      link = link.plus(moved);
      long share = share(question, marked, flow.getKey().peer(), moved);
      byPhase.merge(flow.getKey().phase(), share, Long::sum);
      withinSite += isNeighbour.test(flow.getKey().peer()) ? share : 0;
    }
    byPhase.values().removeIf(bytes -> bytes == 0);
    return withEarlierTraffic(question, marked, byPhase, link, withinSite);
  }

  private Map<Flow, Bytes> markOf(long run) {
    Map.Entry<Long, Map<Flow, Bytes>> mark = marks.ceilingEntry(run);
    return mark == null ? Map.of() : mark.getValue();
  }

  private long share(Question question, boolean marked, String peer, Bytes moved) {
    if (self.equals(question.leader())) {
      return moved.sent() + moved.received();
    } else if (peer.equals(question.leader())) {
      return 0;
    }
    return (marked ? moved.sent() : 0)
        + (question.unmarked().contains(peer) ? moved.received() : 0);
  }

  /** Every run between the base and this one failed, or is superseded. */
  private Reading withEarlierTraffic(
      Question question, boolean marked, Map<String, Long> byPhase, Bytes link, long withinSite) {
    sentAtStart.headMap(question.base(), true).clear();
    sentAtEnd.headMap(question.base(), false).clear();
    sentAtEnd.put(question.run(), traffic.total().sent());
    long failed = 0;
    long other = 0;
    Map.Entry<Long, Long> start = sentAtStart.ceilingEntry(question.run());
    if (start != null) {
      long firstStart = sentAtStart.firstEntry().getValue();
      failed = start.getValue() - firstStart;
      other = Math.max(0, firstStart - sentAtEnd.getOrDefault(question.base(), 0L));
    }
    return new Reading(
        marked,
        byPhase,
        new RunTraffic.Link(link.sent(), link.received()),
        failed,
        other,
        withinSite);
  }
}
