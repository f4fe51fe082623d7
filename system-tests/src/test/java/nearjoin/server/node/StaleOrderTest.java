package nearjoin.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import nearjoin.cluster.log.RunReport;
import nearjoin.join.postings.PrefixJoin;
import nearjoin.join.postings.messages.Tuning;
import nearjoin.lab.workload.Profile;
import nearjoin.lab.workload.Workload;
import nearjoin.lab.workload.WorkloadSpec;
import nearjoin.records.store.Change;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.results.ResultHeap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Whole nodes renew the token order when, and only when, their data has drifted from it. That pays
 * only from about half a million records on. Pairs grow with the square of the records, so a
 * twenty-fifth of the records, whose pairs each count 25 times, meets the same decision.
 */
@SideBySide
class StaleOrderTest {
  private static final List<String> OFFICES = List.of("a", "b", "c");
  private static final int SCALE = 25;
  private static final Tuning TUNING =
      new Tuning(
          Duration.ofMillis(200),
          Tuning.DEFAULT.recordsPerShard(),
          Tuning.DEFAULT.hashBits(),
          SCALE,
          ResultHeap.OF_THIS_NODE);
  private static final int FIRST_RECORDS = 200_000 / SCALE;
  private static final int DAILY_RECORDS = 12_000 / SCALE;
  private static final int NIGHTS = 12;
  private static final int BATCH_RECORDS = 1000;

  /** Words that the order takes for the rarest, so that they fill every new record's prefix. */
  private static final String NEW_NOTICE =
      "Filed electronically per Digital Conveyancing Ordinance; biometric attestation retained,"
          + " cryptographic timestamp verifiable online via portal";

  private final Workload workload =
      new Workload(
          WorkloadSpec.of(1_200_000 / SCALE, OFFICES.size(), Profile.REGIONAL, 1)
              .withEqualOffices(true));

  @TempDir Path folder;

  @Test
  void aNewFormRenewsTheOrderAndThatShortensTheLists() throws Exception {
    List<RunReport> nights = nights(NEW_NOTICE);
    int renewal =
        nights.stream()
            .map(StaleOrderTest::mode)
            .toList()
            .indexOf("from nothing: the stale order has cost as much as a new one");
    assertThat(renewal).isPositive();
    assertThat(postingPairs(nights.get(renewal)))
        .isLessThan(postingPairs(nights.get(renewal - 1)) / 10);
  }

  @Test
  void moreOfTheSameRecordsRenewNothing() throws Exception {
    assertThat(nights("")).extracting(StaleOrderTest::mode).containsOnly("changes only");
  }

  private List<RunReport> nights(String notice) throws Exception {
    List<RunReport> nights = new ArrayList<>();
    try (TestCluster cluster =
        new TestCluster(folder, OFFICES.size(), 1)
            .joiningWith(
                (transport, snapshots, work) -> new PrefixJoin(transport, snapshots, work, TUNING))
            .up()) {
      write(cluster, 0, FIRST_RECORDS, "");
      cluster.completeRun("a");
      for (int from = FIRST_RECORDS; nights.size() < NIGHTS; from += DAILY_RECORDS) {
        write(cluster, from, from + DAILY_RECORDS, notice);
        nights.add(cluster.completeRun("a"));
      }
    }
    return nights;
  }

  private void write(TestCluster cluster, int from, int to, String notice) throws Exception {
    for (int office = 0; office < OFFICES.size(); office++) {
      Node node = cluster.node(OFFICES.get(office));
      node.requireWritable();
      List<Change> changes = new ArrayList<>();
      for (int index = from; index < to; index++) {
        String fields = new String(workload.record(office, index, 0).fieldsJson(), UTF_8);
        String withNotice = "{\"notice\":\"" + notice + "\"," + fields.substring(1);
        changes.add(Change.put(new ValidRecord(Workload.idOf(index), withNotice.getBytes(UTF_8))));
        if (changes.size() == BATCH_RECORDS || index == to - 1) {
          node.store().write(List.copyOf(changes));
          changes.clear();
        }
      }
    }
  }

  private static String mode(RunReport run) {
    return run.facts().notes().get("mode");
  }

  private static long postingPairs(RunReport run) {
    return Long.parseLong(run.facts().notes().get("posting_pairs"));
  }
}
