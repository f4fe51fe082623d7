package nearjoin.server.review;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.results.query.PairFormat;
import nearjoin.server.api.AuditedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a download has read and fetched by the time that its reader gets the first rows. */
class WorklistStreamingTest {
  private static final int PAIRS = 300;

  private final AtomicInteger listedPairs = new AtomicInteger();
  private final AtomicInteger fetchedRecords = new AtomicInteger();

  private record Flush(int listedPairs, int fetchedRecords, long lines) {}

  @Test
  void theFirstRowsLeaveBeforeTheOtherPairsAreCopiedOrTheirFieldsFetched(@TempDir Path folder)
      throws Exception {
    try (AuditedCluster cluster = new AuditedCluster(folder, false)) {
      cluster.putPairs(PAIRS);
      cluster.nodes.completeRun("a");
      Review review =
          Review.of(
              cluster.nodes.node("a").openResult(OptionalLong.empty()),
              cluster.nodes.control("a"),
              new Credential("root", Role.ADMIN, null));
      List<Flush> flushes = new ArrayList<>();

      worklistOf(review)
          .writeTo(
              new ByteArrayOutputStream() {
                @Override
                public void flush() {
                  long lines = toString(UTF_8).lines().count();
                  flushes.add(new Flush(listedPairs.get(), fetchedRecords.get(), lines));
                }
              },
              PairFormat.JSONL);

      Flush first = flushes.stream().filter(it -> it.lines() > 0).findFirst().orElseThrow();
      assertThat(first.listedPairs()).as("pairs held for a slow reader").isLessThan(PAIRS / 5);
      assertThat(first.fetchedRecords()).as("records awaited over a thin link").isBetween(2, 100);
      assertThat(flushes.getLast().lines()).isEqualTo(review.result().summary().pairs());
    }
  }

  private Worklist worklistOf(Review review) {
    PairListing listing =
        new PairListing(
            review.result(),
            sink ->
                review
                    .result()
                    .forEachPair(
                        (a, b, overlap, union) -> {
                          listedPairs.incrementAndGet();
                          sink.accept(a, b, overlap, union);
                        }),
            List.of(),
            false);
    ReadListener counter =
        shown -> shown.values().forEach(ids -> fetchedRecords.addAndGet(ids.size()));
    return new Worklist(review, listing, new WorklistFields(review, List.of("text"), counter));
  }
}
