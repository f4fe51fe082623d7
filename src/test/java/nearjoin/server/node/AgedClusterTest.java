package nearjoin.server.node;

import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import nearjoin.cluster.backup.BackupArchive;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.Settings;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Ages a cluster by changes in a seeded order, and then carries out the runbook's procedures for
 * voters. Every office holds the same deed, so the pairs show whether each was read.
 */
@SideBySide
class AgedClusterTest {
  @TempDir Path folder;

  private final List<String> voters = new ArrayList<>(List.of("a", "b", "c"));
  private final List<String> plain = new ArrayList<>(List.of("d", "e", "f"));
  private TestCluster cluster;
  private Operator operator;
  private Random random;
  private int losses;

  private interface Step {
    void take() throws Exception;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void eachProcedureEndsWithAllThatWasSaved(long seed) throws Exception {
    random = new Random(seed);
    try (TestCluster started = new TestCluster(folder, 6, 3).up()) {
      cluster = started;
      operator = new Operator(cluster, folder.resolve("voters.zip"));
      for (String office : List.of("a", "b", "c", "d", "e", "f")) {
        cluster.write(office, "1", 1);
      }
      cluster
          .control("a")
          .changeSettings(
              it ->
                  new Settings(it.match(), it.nightly(), 30, it.deadlineSeconds(), it.protocol()));
      cluster.completeRun("a");
      Review.at(cluster, "a").judge("1", "saved");

      inAnyOrder(this::replaceLiveVoter, this::join, this::retire, this::acceptLoss);
      inAnyOrder(this::replaceLostVoter, this::swapOneDisk, this::restoreAllVoters);
    }
  }

  private void inAnyOrder(Step... steps) throws Exception {
    List<Step> order = new ArrayList<>(List.of(steps));
    Collections.shuffle(order, random);
    for (Step step : order) {
      step.take();
      check();
    }
  }

  private void check() throws Exception {
    List<String> all = new ArrayList<>(voters);
    all.addAll(plain);
    operator.awaitReady(all);
    RunReport.Published facts = operator.runAtMostTwice(any(voters)).facts();

    assertThat(facts.pairs()).isEqualTo(all.size() * (all.size() - 1L) / 2);
    assertThat(facts.losses()).hasSize(losses);
    assertThat(operator.voters(any(voters))).containsExactlyInAnyOrderElementsOf(voters);
    assertThat(operator.members(any(voters)))
        .extracting(Member::office)
        .containsExactlyInAnyOrderElementsOf(all);
    for (String voter : voters) {
      Review first = persistently(() -> Review.at(cluster, voter, OptionalLong.of(1)));
      assertThat(first.noteOn("1")).contains("saved");
    }
  }

  private void replaceLiveVoter() throws Exception {
    String leaving = any(voters);
    handOn(leaving);
    plain.add(leaving);
  }

  private void replaceLostVoter() throws Exception {
    String lost = any(voters);
    cluster.stop(lost);
    handOn(lost);
    persistently(() -> cluster.control(any(voters)).retire(lost));
  }

  private void handOn(String leaving) throws Exception {
    String joining = plain.remove(random.nextInt(plain.size()));
    voters.remove(leaving);
    operator.replace(any(voters), leaving, joining);
    voters.add(joining);
  }

  private void join() throws Exception {
    cluster.control(any(voters)).putMember(new Member("g", "localhost:1", "", false, true));
    cluster.start("g");
    operator.awaitReady(List.of("g"));
    cluster.write("g", "1", 1);
    plain.add("g");
  }

  private void retire() throws Exception {
    String office = plain.remove(random.nextInt(plain.size()));
    cluster.control(any(voters)).retire(office);
    cluster.stop(office);
  }

  private void acceptLoss() throws Exception {
    String office = any(plain);
    operator.loseRecords(any(voters), office);
    cluster.write(office, "1", 1);
    losses++;
  }

  private void swapOneDisk() throws Exception {
    operator.swapDataDisks(List.of(any(voters)));
  }

  /** The first try breaks off, and the voter that took the files restarts. */
  private void restoreAllVoters() throws Exception {
    operator.backUp(any(voters));
    acceptLoss();
    operator.swapDataDisks(voters);
    String taker = any(voters);
    new BackupArchive(operator.backupFile())
        .forEachFile(cluster.control(taker).restoreVoters()::take);
    cluster.stop(taker);
    cluster.start(taker);
    operator.restore(any(voters));
  }

  private String any(List<String> offices) {
    return offices.get(random.nextInt(offices.size()));
  }
}
