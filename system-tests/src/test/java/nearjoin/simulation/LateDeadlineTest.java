package nearjoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import nearjoin.history.RunFacts;
import nearjoin.history.Service;
import nearjoin.server.node.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LateDeadlineTest {
  private static final String HOLD_RESULT = "route 14 ";

  @RegisterExtension final QuietLogs logs = new QuietLogs(true);

  @Test
  void aRunThatFailsWhileItsResultIsCopiedHoldsUpNoOther() throws Exception {
    CompletableFuture<Void> copying = new CompletableFuture<>();
    CompletableFuture<Void> failed = new CompletableFuture<>();
    try (Rig rig = new Rig(1)) {
      Service service = rig.cluster.service();
      rig.cluster.useSignatures(1);
      rig.cluster.startAll();
      rig.writeDay(50, 0);
      rig.cluster.crash(Rig.PLAIN_OFFICE);
      rig.clients.insist("start run 1", () -> service.startRun("1", Duration.ofHours(1)));
      rig.clients.insist("start run 2", () -> service.startRun("2", Duration.ofDays(20)));
      rig.clients.insistOnValue("see run 2 begin", () -> interimOf(2, rig));
      rig.cluster.watch(
          (step, actor, peer) -> {
            if (step.startsWith(HOLD_RESULT) && !actor.equals(peer)) {
              copying.complete(null);
              failed.join();
            }
          });

      rig.restart(Rig.PLAIN_OFFICE, () -> {});
      copying.get();
      rig.cluster.advanceClocks(Duration.ofHours(2));
      RunFacts first = rig.clients.insistOnValue("see run 1 fail", () -> service.outcome(1));
      failed.complete(null);

      assertThat(first.failure()).contains("deadline");
      rig.clients.insistOnValue("finish run 2", () -> service.outcome(2)).requireComplete();
    }
  }

  private static Optional<?> interimOf(long run, Rig rig) throws InterruptedException {
    return Optional.of(rig.cluster.ask("ash", Node::openInterim))
        .filter(it -> it.report().run() == run);
  }
}
