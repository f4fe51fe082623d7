package nearjoin.server.review;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.results.query.PairDifference;
import nearjoin.results.query.PairFormat;
import nearjoin.results.query.Result;
import nearjoin.server.api.AuditedCluster;
import nearjoin.server.node.Node;
import nearjoin.server.node.voter.PinnedResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GoneStreamingTest {
  @Test
  void theFirstRowsLeaveBeforeAllPairsAreExplained(@TempDir Path folder) throws Exception {
    try (AuditedCluster cluster = new AuditedCluster(folder, false)) {
      cluster.putPairs(300);
      cluster.nodes.completeRun("a");
      IntStream.range(0, 300).forEach(it -> cluster.delete("b", "p" + it));
      cluster.nodes.completeRun("a");
      Node voter = cluster.nodes.node("a");
      Review review =
          Review.of(
              voter.openResult(OptionalLong.of(2)),
              voter.control(),
              new Credential("root", Role.ADMIN, null));
      Optional<PinnedResult> base = Optional.of(voter.openResult(OptionalLong.of(1)));
      Result before = base.get().result();
      AtomicInteger listed = new AtomicInteger();
      PairListing gone =
          new PairListing(
              before,
              sink ->
                  new PairDifference(before, review.result())
                      .forEach(
                          (a, b, overlap, union) -> {
                            listed.incrementAndGet();
                            sink.accept(a, b, overlap, union);
                          }),
              List.of(),
              false);
      List<Integer> listedAtFlushes = new ArrayList<>();
      ByteArrayOutputStream out =
          new ByteArrayOutputStream() {
            @Override
            public void flush() {
              if (size() > 0) {
                listedAtFlushes.add(listed.get());
              }
            }
          };

      GonePairs.write(review, base, gone, out, PairFormat.JSONL);

      assertThat(listedAtFlushes).anyMatch(it -> it < 300);
      assertThat(out.toString(UTF_8).lines())
          .hasSize(300)
          .doesNotHaveDuplicates()
          .allMatch(it -> it.contains("\"deleted\""));
    }
  }
}
