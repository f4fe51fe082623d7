package nearjoin.cluster.coordinator;

import static nearjoin.common.disk.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import nearjoin.cluster.coordinator.OfficeCalls.Cutoff;
import nearjoin.cluster.coordinator.OfficeCalls.CutoffRequest;
import nearjoin.cluster.coordinator.TrafficMeter.Question;
import nearjoin.cluster.coordinator.TrafficMeter.Reading;
import nearjoin.cluster.log.CompactCall.Layout;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunTraffic;
import nearjoin.cluster.witness.Evidence;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.ErrorCode;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Transport;
import nearjoin.records.sources.InputReport;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import org.junit.jupiter.api.Test;

class OfficeCallsTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Question QUESTION = new Question(9, 7, "Zürich", Set.of("b", "c"));
  private static final Reading READING =
      new Reading(
          true,
          Map.of("handshake", 326L, "positions", 1L, "a later phase", 1L << 40),
          new RunTraffic.Link(2, 3),
          4,
          5,
          6);

  private final MemoryNetwork network = new MemoryNetwork(1);

  @Test
  void everyFieldSurvivesTheBinaryForm() {
    for (Evidence.Weight weight : Evidence.Weight.values()) {
      Evidence evidence = new Evidence(List.of(at(4), at(5)), weight, List.of("w"));
      requireWhole(
          OfficeLayouts.REQUEST,
          new CutoffRequest(
              300, -2, at(1), at(2), at(3).position(), MatchSettings.DEFAULT, -7, evidence));
    }
    InputReport input = new InputReport(Map.of("deeds", 5L), 6, List.of("name"), List.of());
    requireWhole(OfficeLayouts.CUTOFF, new Cutoff(at(1), 2, -1, input, true));
    requireWhole(OfficeLayouts.QUESTION, QUESTION);
    requireWhole(OfficeLayouts.READING, READING);
  }

  @Test
  void absentFieldsStayAbsent() {
    requireWhole(
        OfficeLayouts.REQUEST, new CutoffRequest(1, 0, null, null, null, null, null, null));
    requireWhole(OfficeLayouts.CUTOFF, new Cutoff(null, 0, 0, null, false));
    requireWhole(OfficeLayouts.QUESTION, new Question(1, 0, null, Set.of()));
    requireWhole(
        OfficeLayouts.READING, new Reading(false, Map.of(), new RunTraffic.Link(0, 0), 0, 0, 0));
  }

  @Test
  void anOfficeAnswersInTheFormOfTheQuestion() throws InterruptedException {
    OfficeCalls.TRAFFIC.serve(network.join("b"), (_, _) -> READING);
    Transport leader = network.join("a");

    for (int version : List.of(Release.SECOND_VERSION, Release.THIRD_VERSION)) {
      assertThat(OfficeCalls.TRAFFIC.ask(leader, "b", QUESTION, version, PATIENCE))
          .isEqualTo(READING);
    }
  }

  @Test
  void anOldOfficeGetsJsonDuringAnUpgradeAndAfterItsRefusal() throws InterruptedException {
    List<Integer> forms = new ArrayList<>();
    network
        .join("b")
        .serve(
            OfficeCalls.TRAFFIC.route(),
            (_, bytes) -> {
              forms.add((int) bytes[0]);
              assertThat(ControlCodec.decode(bytes, Question.class)).isEqualTo(QUESTION);
              return ControlCodec.encode(READING);
            });
    Transport leader = network.join("a");

    for (int version : List.of(Release.SECOND_VERSION, Release.THIRD_VERSION)) {
      assertThat(OfficeCalls.TRAFFIC.ask(leader, "b", QUESTION, version, PATIENCE))
          .isEqualTo(READING);
    }
    assertThat(forms).containsExactly(1, 2, 1);
  }

  private static <T> void requireWhole(Layout<T> layout, T message) {
    byte[] bytes = layout.encode(message);
    assertThat(layout.decode(bytes)).isEqualTo(message);
    for (int length = 0; length <= bytes.length + 1; length++) {
      byte[] other = Arrays.copyOf(bytes, length);
      if (length != bytes.length) {
        assertFails(ErrorCode.DAMAGED, "Malformed", () -> layout.decode(other));
      }
    }
  }

  private static BranchPosition at(int n) {
    return new BranchPosition(new Position(n, 1000L * n, -n, 10L * n, (1L << 40) + n), -100L * n);
  }

  @Test
  void aCutoffKeepsTheLayoutOfClusterVersionThree() {
    ByteWriter out = new ByteWriter();
    OfficeLayouts.CUTOFF.writer().accept(new Cutoff(null, 2, 3, null, true), out);

    assertThat(out.toBytes()).containsExactly(0, 2, 3, 0, 1);
  }
}
