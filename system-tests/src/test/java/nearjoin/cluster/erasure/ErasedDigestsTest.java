package nearjoin.cluster.erasure;

import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import nearjoin.config.Protocol;
import nearjoin.config.Timing;
import nearjoin.results.StoredIds;
import nearjoin.results.TokenDigest;
import nearjoin.results.query.Result;
import nearjoin.results.segment.LiveSegment;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A digest would confirm a guess at an erased record's words. */
class ErasedDigestsTest {
  private static final Timing TIMING = Timing.of(Duration.ofSeconds(1), Duration.ofSeconds(3));
  private static final List<String> VOTERS = List.of("a", "b", "c");

  @TempDir Path folder;

  @ParameterizedTest
  @EnumSource
  void noVoterKeepsThatOfAnyVersion(Protocol protocol) throws Exception {
    try (TestCluster cluster =
        new TestCluster(folder, 4, 3).under(protocol).withTiming(TIMING).up()) {
      for (int deed = 1; deed <= 5; deed++) {
        cluster.write("c", "id" + deed, deed);
        cluster.write("d", "id" + deed, deed);
      }
      List<Long> runs = new ArrayList<>(List.of(cluster.completeRun("a").run()));
      // The later run has the record only as a dead part of the first one's segment.
      cluster.write("d", "id1", 77);
      runs.add(cluster.completeRun("a").run());
      assertThat(open(cluster, "a", runs.getLast()).records().versionsOf("d", "id1")).isEmpty();
      Set<String> files = new HashSet<>();
      for (long run : runs) {
        assertThat(filesWithADigest(open(cluster, "a", run), "id1")).isNotEmpty();
        files.addAll(filesWithADigest(open(cluster, "a", run), "id1"));
      }

      ErasureReceipt receipt =
          persistently(() -> cluster.control("b").eraser().erase("d", "id1", "boss"));

      assertThat(receipt.complete()).isTrue();
      for (String voter : VOTERS) {
        for (long run : runs) {
          Result result = open(cluster, voter, run);
          assertThat(result.summary().pairs()).isEqualTo(4);
          assertThat(filesWithADigest(result, "id1")).isEmpty();
          assertThat(filesWithADigest(result, "id2")).isNotEmpty();
        }
        try (Stream<Path> all = Files.walk(cluster.folder(voter))) {
          assertThat(all.map(Path::toString))
              .noneMatch(it -> files.stream().anyMatch(it::contains));
        }
      }
    }
  }

  private static Result open(TestCluster cluster, String voter, long run) throws Exception {
    return persistently(() -> cluster.node(voter).openResult(OptionalLong.of(run))).result();
  }

  private static Set<String> filesWithADigest(Result result, String id) {
    Set<String> files = new HashSet<>();
    for (LiveSegment segment : result.segments().all()) {
      segment
          .records()
          .forEachWithId(
              "d",
              StoredIds.of(id),
              record -> {
                if (segment.digest(record) != TokenDigest.UNKNOWN) {
                  files.add(String.valueOf(segment.item().digests()));
                }
              });
    }
    return files;
  }
}
