package nearjoin.join.postings.office;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import nearjoin.join.postings.order.FrequencyTable;
import nearjoin.join.postings.order.Layout;
import nearjoin.join.postings.order.TokenOrder;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexBuilderTest {
  private static final int SHARDS = 16;
  private static final int RECORDS = 40_000;
  private static final int TOKENS = 100;

  @TempDir Path folder;

  /** Sorting one shard on each core once put every posting on the heap at the same time. */
  @Test
  void manyCoresSortMorePostingsThanTheHeapHolds() throws Exception {
    Process builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx24m",
                "-XX:+UseSerialGC",
                "-XX:ActiveProcessorCount=" + SHARDS,
                "-cp",
                System.getProperty("java.class.path"),
                IndexBuilderTest.class.getName(),
                folder.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(builder.getInputStream().readAllBytes(), UTF_8);

    assertThat(builder.waitFor()).as(output).isZero();
    long bytes = 0;
    for (int shard = 0; shard < SHARDS; shard++) {
      bytes += Files.size(IndexSegment.postingsFile(folder, shard));
    }
    long checksums = SHARDS * Integer.BYTES;
    assertThat(bytes).isEqualTo((long) RECORDS * TOKENS * Long.BYTES + checksums);
  }

  static void main(String[] arguments) throws IOException {
    TokenOrder everyTokenInThePrefix =
        TokenOrder.of(
            new MatchSettings(Threshold.parse("0.01"), "words", List.of()),
            new Layout(SHARDS, 1, 1, Layout.FULL_HASH_BITS),
            Collections.nCopies(SHARDS, new FrequencyTable(new byte[0], new byte[0], RECORDS, 0)));
    new IndexBuilder(Path.of(arguments[0]), everyTokenInThePrefix, List.of(), 0)
        .build(new Numbers(RECORDS, TOKENS), 0);
  }
}
