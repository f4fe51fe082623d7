package nearjoin.server.node.office;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import nearjoin.cluster.log.Panels;
import nearjoin.cluster.witness.Inquiry;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.issues.ExpectedToFail;
import nearjoin.net.transport.Transport;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.membership.DuplicateGuard;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Another process checks in as an office while the first one goes on writing. */
@SideBySide
class SucceededProcessTest {
  /** So patient that the regular check of the address is never due. */
  private static final Timing TIMING = Timing.of(Duration.ofMillis(400), Duration.ofMinutes(10));

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "2, false"})
  void theFirstAcknowledgesOnlyIfItStillHasTheAddress(int witnesses, boolean replaced)
      throws Exception {
    try (TestCluster cluster =
        new TestCluster(folder, 4, 1).withTiming(TIMING).withWitnesses(witnesses).up()) {
      Operator operator = new Operator(cluster, folder.resolve("voters.zip"));
      operator.save("d", 1);
      Panels panels = cluster.node("a").runLog().orElseThrow().read(state -> state.panelsOf("d"));
      Transport second =
          replaced ? cluster.network.takeOver("d") : cluster.network.joinAsClone("d");
      DuplicateGuard.IDENTIFY.serve(second, (_, _) -> false);
      var _ = Inquiry.byOffice(second, TIMING, panels, 7L).about("d");

      if (replaced) {
        cluster.write("d", "unread", 2);
        assertThatThrownBy(cluster.node("d")::awaitReported).isInstanceOf(NearjoinException.class);
        operator.awaitProblem("d", "Another process answers");
      } else {
        operator.save("d", 2);
      }
    }
  }

  @Test
  void aCheckTellsAProcessFromACopyOfItsMemory() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 1).withTiming(TIMING).up()) {
      Operator operator = new Operator(cluster, folder.resolve("voters.zip"));
      operator.save("d", 1);
      Panels panels = cluster.node("a").runLog().orElseThrow().read(state -> state.panelsOf("d"));
      // It knows as its own every claim from before the copy was made.
      Set<Long> shared = ConcurrentHashMap.newKeySet();
      AtomicBoolean copied = new AtomicBoolean();
      Transport copy = cluster.network.takeOver("d");
      DuplicateGuard.IDENTIFY.serve(
          copy,
          (_, claim) -> {
            if (!copied.get()) {
              shared.add(claim.process());
            }
            return shared.contains(claim.process());
          });
      // Each of these check-ins makes a check due.
      var _ = Inquiry.byOffice(copy, TIMING, panels, 7L).about("d");
      operator.save("d", 2);
      copied.set(true);
      var _ = Inquiry.byOffice(copy, TIMING, panels, 8L).about("d");

      cluster.write("d", "unread", 3);
      assertThatThrownBy(cluster.node("d")::awaitReported).isInstanceOf(NearjoinException.class);
      operator.awaitProblem("d", "Another process answers");
    }
  }

  @Test
  @ExpectedToFail(bug = 2331)
  void noWriteIsAcknowledgedOnceSuchACopyHasTheAddress() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 1).withTiming(TIMING).up()) {
      new Operator(cluster, folder.resolve("voters.zip")).save("d", 1);
      DuplicateGuard.IDENTIFY.serve(cluster.network.takeOver("d"), (_, _) -> false);

      cluster.write("d", "unread", 2);
      assertThatThrownBy(cluster.node("d")::awaitReported).isInstanceOf(NearjoinException.class);
    }
  }
}
