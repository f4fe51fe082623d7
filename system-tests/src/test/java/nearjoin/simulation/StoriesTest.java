package nearjoin.simulation;

import static nearjoin.simulation.Rig.OFFICES;
import static nearjoin.simulation.Rig.PLAIN_OFFICE;
import static nearjoin.simulation.Rig.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import nearjoin.cluster.log.LogSizes;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Protocol;
import nearjoin.faults.Folders;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults too rare or too grave to leave to chance. Each story ends with the checker. */
@ParameterizedClass
@EnumSource(Protocol.class)
class StoriesTest {
  private static final int INTO_THE_FIRST_ENTRY = 12;

  private static final String WHOLE_LOG = "whole-log";

  @RegisterExtension final QuietLogs logs = new QuietLogs(true);

  private final Rig rig = new Rig(1);
  private final SimulatedCluster cluster = rig.cluster;

  /** The last call that a run makes to an office. */
  private final String lastStep;

  StoriesTest(Protocol protocol) throws IOException {
    if (protocol == Protocol.SIGNATURES) {
      cluster.useSignatures(2);
    }
    lastStep = protocol == Protocol.SIGNATURES ? "(ids) request" : "(ledger) request";
  }

  @BeforeEach
  void aFirstGoodNight(TestInfo test) {
    if (test.getTags().contains(WHOLE_LOG)) {
      // Each read logs an entry, so on a slow machine a snapshot would purge the first ones.
      cluster.sizeLogs(new LogSizes(Integer.MAX_VALUE, LogSizes.DEFAULT.fileBytes()));
    }
    cluster.startAll();
    rig.night(800, 60).requireComplete();
  }

  @AfterEach
  void theHealedClusterKeptEveryPromise() throws InterruptedException {
    try (rig) {
      rig.clients.finish();
      assertThat(rig.violations()).isEmpty();
    }
  }

  @Test
  void aRunFailsAtItsLastStepBetweenTwoGoodOnes() throws Exception {
    rig.writeDay(80, 40);
    AtomicBoolean struck = new AtomicBoolean();
    cluster.watch(
        (step, _, peer) -> {
          if (step.endsWith(lastStep) && peer.equals(PLAIN_OFFICE)) {
            struck.set(true);
            cluster.crash(PLAIN_OFFICE);
          }
        });
    assertThat(rig.runHeldUpBy(PLAIN_OFFICE).failure()).contains(PLAIN_OFFICE);
    assertThat(struck).isTrue();

    cluster.watch((_, _, _) -> {});
    rig.restart(PLAIN_OFFICE, () -> {});
    rig.night(80, 20).requireComplete();
  }

  @Test
  void eachOwnerInTurnReturnsWithLastWeeksState() throws IOException {
    Map<String, Runnable> rollBacks = new HashMap<>();
    for (String office : OFFICES) {
      rollBacks.put(office, rig.copy(cluster.dataFolder(office).resolve("work")));
    }
    rig.night(40, 40).requireComplete();
    for (String office : OFFICES) {
      rig.restart(office, rollBacks.get(office));
      rig.night(30, 10).requireComplete();
    }
  }

  @Test
  void everyVotersDiskIsReplacedInTurn() throws InterruptedException {
    for (String voter : VOTERS) {
      rig.restart(voter, () -> Folders.wipe(cluster.dataFolder(voter)));
      rig.clients.readFromEveryVoter();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag(WHOLE_LOG)
  void aVoterLosesTheFirstEntriesOfItsRunLog(boolean withTheirFile)
      throws IOException, InterruptedException {
    String voter = VOTERS.getFirst();
    // A new term begins a new file.
    VOTERS.forEach(cluster::crash);
    VOTERS.forEach(each -> rig.restart(each, () -> {}));
    rig.night(20, 0).requireComplete();
    rig.clients.readFromEveryVoter();
    Path first =
        Folders.walk(cluster.dataFolder(voter)).stream()
            .filter(file -> file.toString().contains("log_0-"))
            .findAny()
            .orElseThrow();
    cluster.crash(voter);
    cluster.awaitExit(voter);
    if (withTheirFile) {
      Files.delete(first);
    } else {
      Files.write(first, Arrays.copyOf(Files.readAllBytes(first), INTO_THE_FIRST_ENTRY));
    }
    cluster.start(voter);
  }

  @Test
  void aVoterThatIsCutOffRefusesToSayWhatIsLatest() {
    for (String voter : VOTERS) {
      cluster.network().partition(List.of(voter), OFFICES);
      assertThatThrownBy(() -> cluster.service().readLatest(voter))
          .isInstanceOf(NearjoinException.class);
      cluster.network().heal();
    }
  }

  /** Two old disks are a majority, and must not outvote the one that knows the latest run. */
  @Test
  void twoVotersReturnOnOldDisksWhileTheThirdIsDown() throws IOException, InterruptedException {
    Map<String, Runnable> rollBacks = new HashMap<>();
    for (String voter : VOTERS.subList(0, 2)) {
      rollBacks.put(voter, rig.copy(cluster.dataFolder(voter)));
    }
    rig.night(80, 40).requireComplete();
    rig.clients.readFromEveryVoter();
    VOTERS.forEach(cluster::crash);
    rollBacks.forEach(rig::restart);
    for (String voter : rollBacks.keySet()) {
      assertThatThrownBy(() -> cluster.service().readLatest(voter))
          .isInstanceOf(NearjoinException.class);
    }
    rig.restart(VOTERS.getLast(), () -> {});
    rig.clients.readFromEveryVoter();
  }

  @Test
  void disksFillUpAndFailToSyncWhileClientsWrite() {
    for (String office : OFFICES) {
      cluster.disk(office).limitRoom(cluster.mirrorFolder(office), 1_000);
      cluster.disk(office).failSyncs(1, 2);
    }
    CompletableFuture<Void> day = CompletableFuture.runAsync(() -> rig.writeDay(400, 40));
    assertThat(day)
        .as("writes, while no mirror has room")
        .failsWithin(Duration.ofSeconds(1))
        .withThrowableOfType(TimeoutException.class);

    OFFICES.forEach(office -> cluster.disk(office).heal());
    day.join();
    OFFICES.forEach(cluster::crash);
    OFFICES.forEach(office -> rig.restart(office, () -> {}));
  }

  @Test
  void noRunCompletesWhileBothCopiesOfAnOfficeAreRolledBack() throws Exception {
    Runnable backToOldDisks = copyBothDisks();
    rig.night(200, 40).requireComplete();
    Runnable backToTrueDisks = copyBothDisks();

    rig.restart(PLAIN_OFFICE, backToOldDisks);
    assertThat(rig.runHeldUpBy(PLAIN_OFFICE).failure()).contains(PLAIN_OFFICE);
    rig.restart(PLAIN_OFFICE, backToTrueDisks);
  }

  private Runnable copyBothDisks() throws IOException {
    Runnable data = rig.copy(cluster.dataFolder(PLAIN_OFFICE));
    Runnable mirror = rig.copy(cluster.mirrorFolder(PLAIN_OFFICE));
    return () -> List.of(data, mirror).forEach(Runnable::run);
  }
}
