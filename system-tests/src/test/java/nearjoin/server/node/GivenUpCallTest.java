package nearjoin.server.node;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import nearjoin.cluster.coordinator.OfficeCalls;
import nearjoin.cluster.log.ClientCall;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Retry;
import nearjoin.common.error.ErrorCode;
import nearjoin.config.access.Credential;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.access.Role;
import nearjoin.net.transport.MemoryNetwork.Verdict;
import nearjoin.net.transport.Route;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.credentials.ClusterCredentials;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A call without a key, which its client gives up and never repeats. Office d is no voter. */
public class GivenUpCallTest {
  private TestCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new TestCluster(folder, 4, 3);
    startUpgraded(cluster);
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

  @ParameterizedTest
  @CsvSource({"start, a", "start, d", "cancel, a", "cancel, d", "replace, a"})
  void aRequestThatIsHeldUpBetweenNodesIsDropped(String request, String via) throws Exception {
    cluster.network.intercept((_, _, route) -> lostIf(route.equals(OfficeCalls.CUTOFF.route())));
    long waiting = cluster.startRun("a", Duration.ofHours(1));
    Control control = cluster.control(via);
    Set<Route> changes =
        Set.of(
            NodeCalls.START.route(),
            NodeCalls.CANCEL_FOR_CLIENT.route(),
            NodeCalls.REPLACE_VOTER.route());
    AtomicBoolean left = new AtomicBoolean();
    cluster.network.intercept(
        (_, _, route) -> {
          left.compareAndSet(false, changes.contains(route));
          return lostIf(route.equals(OfficeCalls.CUTOFF.route()));
        });
    Retry.Request<?> change =
        switch (request) {
          case "start" -> () -> control.startRun("key", null);
          case "cancel" -> () -> control.cancelRun(waiting);
          default ->
              () -> {
                control.replaceVoter("c", "d");
                return true;
              };
        };

    assertThatThrownBy(() -> as(new ClientCall(null, 1, null, left::get), change))
        .isInstanceOf(ClientCall.GivenUp.class);

    assertThat(persistently(() -> control.runs(9))).singleElement().matches(it -> !it.finished());
    assertThat(persistently(control::members))
        .filteredOn(Member::voter)
        .extracting(Member::office)
        .containsExactly("a", "b", "c");
  }

  @Test
  void aRevocationJustBeforeItsEntryStopsAChange() throws Exception {
    ClusterCredentials credentials = cluster.node("b").credentials();
    HashedCredential ada = new HashedCredential(new Credential("ada", Role.ADMIN, null), "hash");
    persistently(() -> credentials.add(ada));
    FutureTask<List<String>> revocation =
        new FutureTask<>(() -> persistently(() -> credentials.revoke("ada")));
    BooleanSupplier revokesAtTheLastLook =
        () -> {
          Thread.startVirtualThread(revocation);
          assertThat(revocation).succeedsWithin(Duration.ofMinutes(2));
          return false;
        };
    ClientCall call = new ClientCall(null, 1, ada.sha256(), revokesAtTheLastLook);

    assertFails(ErrorCode.NOT_ALLOWED, "revoked", () -> join("a", "first:1", call));
    assertThat(persistently(cluster.control("a")::members)).hasSize(4);
  }

  private boolean join(String via, String address, BooleanSupplier clientHasLeft) throws Exception {
    return join(via, address, new ClientCall(null, 1, null, clientHasLeft));
  }

  private boolean join(String via, String address, ClientCall call) throws Exception {
    return as(
        call,
        () -> {
          cluster.control(via).putMember(new Member("new", address, "", false, false));
          return true;
        });
  }

  public static void startUpgraded(TestCluster cluster) throws Exception {
    cluster.up();
    await(
        "all have checked in",
        () -> cluster.control("a").status().clusterVersion() >= Release.SECOND_VERSION);
  }

  static <T> T as(ClientCall call, Retry.Request<T> change) throws Exception {
    return persistently(() -> ScopedValue.where(ClientCall.CURRENT, call).call(change::make));
  }

  private static Verdict lostIf(boolean lost) {
    return lost ? Verdict.LOSE_REQUEST : Verdict.DELIVER;
  }
}
