package nearjoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import nearjoin.cluster.log.RunStateMachine;
import nearjoin.history.Service;
import nearjoin.server.node.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class FullQueueTest {
  @RegisterExtension final QuietLogs logs = new QuietLogs(true);

  @Test
  void aNightForWhichTheQueueHasNoRoomDoesNotStopANewLeader() throws Exception {
    try (Rig rig = new Rig(1)) {
      Service service = rig.cluster.service();
      rig.cluster.useSignatures(1);
      rig.cluster.startAll();
      rig.writeDay(50, 0);
      rig.clients.insist("set the schedule", () -> rig.cluster.direct().runNightly("0.8"));
      rig.cluster.crash(Rig.PLAIN_OFFICE);
      for (int run = 1; run <= RunStateMachine.MAX_UNFINISHED; run++) {
        String key = "run " + run;
        rig.clients.insist("start " + key, () -> service.startRun(key, Duration.ofDays(20)));
      }
      rig.clients.insist("wait for an office", () -> rig.cluster.ask("ash", Node::openInterim));

      Rig.OFFICES.forEach(rig.cluster::crash);
      rig.cluster.advanceClocks(Duration.ofDays(1));
      Rig.OFFICES.forEach(office -> rig.restart(office, () -> {}));

      assertThat(rig.clients.insistOnValue("finish run 1", () -> service.outcome(1)).failure())
          .isEmpty();
    }
  }
}
