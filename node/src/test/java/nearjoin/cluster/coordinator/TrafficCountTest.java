package nearjoin.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import nearjoin.cluster.log.Attempt;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.RunTraffic;
import nearjoin.cluster.resultstore.LoneVoter;
import nearjoin.cluster.resultstore.MemoryLog;
import nearjoin.config.Timing;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.Position;
import org.junit.jupiter.api.Test;

class TrafficCountTest {
  private static final List<String> ABSENT =
      IntStream.range(0, 500).mapToObj(it -> "absent-" + it).toList();

  @Test
  void manyAbsentOfficesAreCountedAlikeWithoutNamingEachToAll() throws InterruptedException {
    RunTraffic named = count(false);
    RunTraffic asked = count(true);

    assertThat(named.byPhase()).containsEntry("signatures", 1110L);
    assertThat(asked.byPhase()).containsEntry("signatures", 1110L);
    assertThat(asked.estimatedNodes()).hasSize(501).isEqualTo(named.estimatedNodes());
    assertThat(named.byPhase().get("byte-count")).isGreaterThan(3000);
    assertThat(asked.byPhase().get("byte-count")).isLessThan(500);
  }

  /** The owner hears from an absent office and a restarted one, and sends to the latter. */
  private static RunTraffic count(boolean upgraded) throws InterruptedException {
    List<String> offices = new ArrayList<>(ABSENT);
    offices.addAll(List.of("owner", "restarted"));
    MemoryLog log = upgraded ? LoneVoter.upgraded(offices) : LoneVoter.founded(offices);
    Attempt attempt = new Attempt(1, LoneVoter.NAME, 1);
    log.append(new Entry.RequestRun("key", 0, Long.MAX_VALUE));
    log.append(new Entry.Begin(attempt, false));
    MemoryNetwork network = new MemoryNetwork(1);
    Transport leader = network.join(LoneVoter.NAME);
    VoterContext context =
        new VoterContext(
            leader, log, serve(network, leader), Timing.DEFAULT, InstantSource.system());
    TrafficCount count = new TrafficCount(context, attempt);
    Map<String, Position> cutoffs = new TreeMap<>();
    offices.forEach(office -> cutoffs.put(office, new Position(0, 0, 0, 0, 0)));
    log.append(new Entry.LogCutoffs(attempt, cutoffs));

    TrafficMeter owner = serve(network, network.join("owner"));
    serve(network, network.join("restarted"));
    network.traffic("owner").add("absent-3", "signatures", 0, 1);
    owner.mark(1);
    network.traffic("owner").add("absent-7", "signatures", 0, 10);
    network.traffic("owner").add("restarted", "signatures", 100, 1000);
    network.traffic("restarted").add("owner", "signatures", 400, 100);

    Set<String> absent = Set.copyOf(ABSENT);
    return count.collect(
        log.read(state -> state.runs().report(1)), 0, new ProgressBoard.Absences(absent, absent));
  }

  private static TrafficMeter serve(MemoryNetwork network, Transport node) {
    TrafficMeter meter = new TrafficMeter(node.self(), network.traffic(node.self()), _ -> false);
    OfficeCalls.TRAFFIC.serve(node, (_, question) -> meter.read(question));
    OfficeCalls.SENDERS.serve(node, (_, run) -> meter.sendersIn(run));
    return meter;
  }
}
