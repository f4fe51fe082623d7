package nearjoin.server.node.voter;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import nearjoin.cluster.coordinator.PublicationNotice;
import nearjoin.cluster.coordinator.TrafficMeter;
import nearjoin.cluster.coordinator.VoterContext;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.error.ErrorCode;
import nearjoin.net.transport.MemoryNetwork.Verdict;
import nearjoin.net.transport.Transport;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.membership.Strays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A voter or a message that is merely late is no sign that the run log has lost anything. */
@SideBySide
class LaggingVoterTest {
  @TempDir Path folder;
  private TestCluster cluster;

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aCutoffForARunThatTheVoterHasYetToApply() throws Exception {
    restartAfterARun();
    LogState stale = copyOfState();
    cluster.stop("e");
    long run = cluster.startRun("a", Duration.ofMinutes(5));
    await(
        "b has given its cutoff",
        () -> log().read(it -> it.runs().report(run).cutoffs().containsKey("b")));

    var _ = new LatestRunCheck(voterOn(laggingAt(stale, false))).askIfDue();

    assertNothingSeemsLost();
  }

  @Test
  void aNoticeFromBeforeTheRestartThatComesAfterALaterOne() throws Exception {
    long first = restartAfterARun();
    long doubt = log().read(LogState::runDoubt).orElseThrow().epoch();
    cluster.stop("e");
    tellB(cluster.startRun("a", Duration.ofMinutes(5)), doubt);
    tellB(first, 0);

    var _ = new LatestRunCheck(voterOn(log())).askIfDue();

    assertNothingSeemsLost();
  }

  @Test
  void aJoinThatIsAppliedInTheMiddleOfTheNewcomersCheckIn() throws Exception {
    cluster = new TestCluster(folder, 1, 1).up();
    LogState stale = copyOfState();
    cluster
        .control("a")
        .putMember(new Member("new", "localhost:1", "http://localhost:1", false, true));
    Transport slowVoter = cluster.network.join("slow");
    VoterContext slow = voterOn(laggingAt(stale, true));
    new VoterRpcHandlers(slow, new Strays(TestCluster.TIMING), new LatestRunCheck(slow))
        .serve(slowVoter, slowVoter);
    Transport newcomer = cluster.network.join("new");

    assertThat(checkIn(newcomer, "slow", 0).member()).isTrue();
    checkIn(newcomer, "a", 1);

    assertNothingSeemsLost();
  }

  @Test
  void anEmptyVoterThatCannotCatchUpDoesNotBlameTheRelease() throws Exception {
    cluster = new TestCluster(folder, 3, 3).up();
    cluster.stop("a");
    cluster.wipe("a");
    cluster.network.intercept(
        (caller, callee, _) ->
            caller.equals("a") == callee.equals("a") ? Verdict.DELIVER : Verdict.LOSE_REQUEST);
    cluster.start("a");
    await("its log is open", () -> cluster.node("a").runLog().isPresent());

    assertFails(
        ErrorCode.NOT_READY, "", () -> cluster.control("a").confirmOffices(List.of("a", "b", "c")));
  }

  /** At cluster version 4, where offices hear of runs. */
  private long restartAfterARun() throws Exception {
    cluster = UpgradingCluster.up(folder, 5);
    long run = cluster.completeRun("a").run();
    UpgradingCluster.restart(cluster);
    persistently(cluster.control("a")::latestComplete);
    return run;
  }

  private static NodeCalls.CheckIn checkIn(Transport office, String voter, long written)
      throws InterruptedException {
    NodeCalls.Hello hello = new NodeCalls.Hello(0, Release.THIS, written, null);
    return NodeCalls.CHECK_IN.ask(office, voter, hello, Duration.ofMinutes(1));
  }

  private void tellB(long run, long doubt) throws InterruptedException {
    byte[] notice = new PublicationNotice(run, doubt).encode();
    var _ = transport().call("b", PublicationNotice.ROUTE, notice, Duration.ofMinutes(1));
  }

  private void assertNothingSeemsLost() {
    assertThat(log().read(LogState::roster).whyDisputed()).isEmpty();
    assertThat(log().read(LogState::whyNoLatestRun)).isEmpty();
  }

  private LogState copyOfState() {
    return ControlCodec.decodeSnapshot(log().read(ControlCodec::encode));
  }

  /**
   * A copy that stays in that state until it submits an entry.
   *
   * @param confirmsIt whether a first confirmed read still finds that state
   */
  @SuppressWarnings("unchecked")
  private RunLog laggingAt(LogState stale, boolean confirmsIt) {
    AtomicBoolean lags = new AtomicBoolean(true);
    return (RunLog)
        Proxy.newProxyInstance(
            RunLog.class.getClassLoader(),
            new Class<?>[] {RunLog.class},
            (_, method, arguments) -> {
              boolean isStale =
                  method.getName().equals("read")
                      ? lags.get()
                      : lags.getAndSet(false) && confirmsIt;
              try {
                return isStale
                    ? ((Function<LogState, ?>) arguments[0]).apply(stale)
                    : method.invoke(log(), arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  private VoterContext voterOn(RunLog log) {
    TrafficMeter meter = new TrafficMeter("a", cluster.network.traffic("a"), _ -> false);
    return new VoterContext(transport(), log, meter, TestCluster.TIMING, InstantSource.system());
  }

  private Transport transport() {
    return cluster.parts("a").transport();
  }

  private RunLog log() {
    return cluster.node("a").runLog().orElseThrow();
  }
}
