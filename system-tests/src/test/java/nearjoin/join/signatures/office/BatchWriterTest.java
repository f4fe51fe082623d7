package nearjoin.join.signatures.office;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import nearjoin.common.SmallHeap;
import nearjoin.join.signatures.plan.Families;
import nearjoin.join.signatures.plan.MovedWords;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.Registry;
import nearjoin.join.signatures.runtime.LoneNode;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.MatchSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BatchWriterTest {
  private static final int RECORDS = 600_000;

  @Test
  void shortRecordsAreSignedInASmallHeap(@TempDir Path folder) throws Exception {
    SmallHeap.run(32, getClass(), "signShortRecords", folder);
  }

  static void signShortRecords(Path folder) throws InterruptedException {
    Registry registry =
        Registry.deal(MatchSettings.DEFAULT, 2, Families.texts(100, 2, new Random(1)));
    Plan plan = registry.learn(registry.candidates(10_000_000));
    var node = LoneNode.in(folder);
    ManifestFolder files = new ManifestFolder(node, folder);
    Map<Integer, Chain> chains = new HashMap<>();
    IntStream.range(0, plan.cells()).forEach(cell -> chains.put(cell, Chain.begin(files)));
    WordIndex index = new WordIndex(node.disk(), folder, WordIndex.Saved.EMPTY);

    long births =
        new BatchWriter(plan, MovedWords.NONE, files, chains, new GrowingChains(), index, 1)
            .addBirths(
                to ->
                    IntStream.rangeClosed(1, RECORDS)
                        .mapToObj(n -> new Version(n, "r" + n, Registry.fields("a" + n + " b" + n)))
                        .forEach(to),
                Aliases.NONE.cursor(files),
                Long.MAX_VALUE);

    assertThat(births).isEqualTo(RECORDS);
    assertThat(chains.values().stream().mapToLong(it -> it.places().count()).sum())
        .isGreaterThanOrEqualTo(RECORDS);
  }
}
