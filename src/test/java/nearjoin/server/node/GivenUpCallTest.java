package nearjoin.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import nearjoin.cluster.log.ClientCall;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Release;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A call without a key, which its client gives up and never repeats. */
class GivenUpCallTest {
  private TestCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new TestCluster(folder, 3, 3).up();
    TestCluster.await(
        "all have checked in",
        () -> cluster.control("a").status().clusterVersion() >= Release.SECOND_VERSION);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void itUndoesNothingIfTheVoterPausesJustAfterSeeingTheClient() throws Exception {
    AtomicBoolean left = new AtomicBoolean();
    BooleanSupplier leavesAfterTheFirstLook =
        () -> {
          if (left.getAndSet(true)) {
            return true;
          }
          FutureTask<Boolean> later = new FutureTask<>(() -> join("b", "later:1", () -> false));
          Thread.startVirtualThread(later);
          assertThat(later).succeedsWithin(Duration.ofMinutes(2));
          return false;
        };

    assertThatThrownBy(() -> join("a", "first:1", leavesAfterTheFirstLook))
        .isInstanceOf(ClientCall.GivenUp.class);
    assertThat(cluster.control("a").members()).extracting(Member::address).contains("later:1");
  }

  private boolean join(String via, String address, BooleanSupplier clientHasLeft)
      throws InterruptedException {
    return ScopedValue.where(ClientCall.CURRENT, new ClientCall(null, 1, clientHasLeft))
        .call(
            () -> {
              cluster.control(via).putMember(new Member("new", address, "", false, false));
              return true;
            });
  }
}
