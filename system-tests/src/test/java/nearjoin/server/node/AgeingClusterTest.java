package nearjoin.server.node;

import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import nearjoin.cluster.log.RunReport;
import nearjoin.config.Protocol;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Nights, reruns, cancelled runs, snapshots and restarts, past the thousand runs that the log
 * remembers. After each complete run, every voter must give what a plain model expects.
 */
class AgeingClusterTest extends ScheduledCluster {
  private static final int KEPT = 2;
  private static final int DAYS = 5;

  @ParameterizedTest
  @EnumSource
  void everyVoterGivesEachRunExactly(Protocol protocol) throws Exception {
    Random random = new Random(1);
    try (TestCluster cluster = new TestCluster(folder, 5, 3).under(protocol).up()) {
      Model model = new Model(cluster);
      schedule(cluster, KEPT);
      for (int day = 0; day < DAYS; day++) {
        model.fileCopies(day == 0 ? 12 : 1);
        model.check(night(cluster), false);
        // Numbers pass a multiple of 16 and of 64 among the reruns, where a hashed set turns over.
        cancelRunsUpTo(cluster, 256 * (day + 1) - 3);
        String restarted = VOTERS.get(day % VOTERS.size());
        cluster.stop(restarted);
        cluster.up();
        for (int rerun = 0; rerun < 5; rerun++) {
          model.fileCopies(random.nextInt(2));
          model.check(cluster.completeRun("d"), true);
        }
        model.judge(VOTERS.get(random.nextInt(VOTERS.size())), "day " + day);
      }
      model.check(night(cluster), false);
      assertThat(model.nights.getLast()).isGreaterThan(1200);
    }
  }

  private static void cancelRunsUpTo(TestCluster cluster, long last) throws Exception {
    // One that is held up cannot complete before it is cancelled.
    cluster.stop("e");
    for (long run = 0; run < last; ) {
      long started = cluster.startRun("a", Duration.ofHours(1));
      persistently(() -> cluster.control("a").cancelRun(started));
      run = started;
    }
    cluster.up();
  }

  private static final class Model {
    private final TestCluster cluster;
    private final List<Long> nights = new ArrayList<>();
    private final List<Long> reruns = new ArrayList<>();
    private int copies;
    private String note = "";

    Model(TestCluster cluster) throws Exception {
      this.cluster = cluster;
      cluster.write("d", "judged", 2);
      cluster.write("e", "judged", 2);
    }

    void fileCopies(int more) throws Exception {
      for (int left = more; left > 0; left--, copies++) {
        cluster.write("d", "copy " + copies, 1);
        cluster.write("e", "copy " + copies, 1);
      }
    }

    void judge(String voter, String words) throws Exception {
      persistently(() -> Review.at(cluster, voter).judge("judged", words));
      note = words;
    }

    void check(RunReport run, boolean rerun) throws Exception {
      assertThat(run.state()).as(run.failure()).isEqualTo(RunReport.State.COMPLETE);
      (rerun ? reruns : nights).add(run.run());
      long oldest = newest(nights).getFirst();
      List<Long> kept =
          Stream.concat(newest(nights).stream(), newest(reruns).stream())
              .filter(it -> it >= oldest)
              .sorted()
              .toList();
      for (String voter : VOTERS) {
        Review review = persistently(() -> Review.at(cluster, voter));
        assertThat(review.pinned().report().run())
            .as("the latest at " + voter)
            .isEqualTo(run.run());
        assertThat(review.pinned().result().summary().pairs())
            .isEqualTo(1 + (long) copies * copies);
        assertThat(cluster.node(voter).keptRuns()).isEqualTo(kept.reversed());
        assertThat(review.noteOn("judged").orElse("")).isEqualTo(note);
      }
    }

    private static List<Long> newest(List<Long> runs) {
      return runs.subList(Math.max(0, runs.size() - KEPT), runs.size());
    }
  }
}
