package nearjoin.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import nearjoin.net.transport.Traffic;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each message has a size of its own power of ten, so a sum shows how often each was counted. */
class TrafficMeterTest {
  private static final List<String> NODES = List.of("leader", "owner", "office");

  private final Map<String, Traffic> counters = new HashMap<>();
  private final Map<String, TrafficMeter> meters = new HashMap<>();

  @BeforeEach
  void startAll() {
    NODES.forEach(this::start);
  }

  @Test
  void aHandshakeBeforeAnOfficeKnowsOfTheRunIsCounted() {
    meters.get("leader").mark(1);
    send("office", "leader", 1);
    mark(1);
    send("leader", "office", 10);
    send("owner", "office", 100);
    assertThat(moved("leader", Set.of(), NODES)).isEqualTo(111);
  }

  @Test
  void whatARestartedOrDeadNodeSentIsTakenFromItsReceivers() {
    mark(1);
    send("owner", "office", 1);
    send("office", "owner", 10);
    send("owner", "leader", 100);
    assertThat(moved("leader", Set.of("owner"), List.of("leader", "office"))).isEqualTo(111);
    start("owner");
    send("owner", "office", 1000);
    assertThat(moved("leader", Set.of("owner"), NODES)).isEqualTo(1111);
  }

  @Test
  void aLeaderThatRestartedIsCountedLikeAnyOtherNode() {
    mark(1);
    send("leader", "office", 1);
    send("office", "leader", 10);
    start("leader");
    send("leader", "owner", 100);
    assertThat(moved(null, Set.of("leader"), NODES)).isEqualTo(111);
  }

  @Test
  void failedRunsAndIdleTrafficStandBesideTheCount() {
    mark(1);
    send("office", "owner", 1);
    meters.get("office").read(new TrafficMeter.Question(1, 0, "leader", Set.of()));
    send("office", "owner", 10);
    mark(2);
    send("office", "owner", 100);
    mark(3);
    send("office", "owner", 1000);
    TrafficMeter.Reading reading =
        meters.get("office").read(new TrafficMeter.Question(3, 1, "leader", Set.of()));
    assertThat(reading.otherBytes()).isEqualTo(10);
    assertThat(reading.failedRunsBytes()).isEqualTo(100);
    assertThat(reading.byPhase()).isEqualTo(Map.of("phase", 1000L));
  }

  private void start(String node) {
    counters.put(node, new Traffic());
    meters.put(node, new TrafficMeter(node, counters.get(node), _ -> false));
  }

  private void mark(long run) {
    meters.values().forEach(meter -> meter.mark(run));
  }

  private void send(String from, String to, long bytes) {
    counters.get(from).add(to, "phase", bytes, 0);
    counters.get(to).add(from, "phase", 0, bytes);
  }

  private long moved(String leader, Set<String> unmarked, List<String> answering) {
    TrafficMeter.Question question = new TrafficMeter.Question(1, 0, leader, unmarked);
    return answering.stream()
        .mapToLong(node -> meters.get(node).read(question).byPhase().getOrDefault("phase", 0L))
        .sum();
  }
}
