package nearjoin.join.signatures.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import nearjoin.common.disk.Disk;
import nearjoin.common.identity.Stamps;
import nearjoin.join.signatures.runtime.LiveRules;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.join.signatures.verify.Match;
import nearjoin.results.ResultHeap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FindingsLogTest {
  private static final int MATCHES = 230_000;

  @TempDir Path folder;

  @Test
  void matchesOfAnOpenPageOutliveARestartOfTheOwnerAndOfTheLog() {
    ManifestFolder files =
        new ManifestFolder(
            new SignatureContext(
                null,
                null,
                Disk.REAL,
                Stamps.of("a"),
                folder,
                null,
                0,
                1,
                new LiveRules(),
                ResultHeap.OF_THIS_NODE),
            folder);
    FindingsLog before = new FindingsLog(files);
    IntStream.range(0, MATCHES).forEach(i -> before.add(new Match(i, 1, i + 1, 2, 9, 10, 1)));
    files.commit(before::write, before.blobs());

    FindingsLog log = new FindingsLog(files);
    log.read(files.read().orElseThrow());
    log.restart(match -> match.idA() % 10 != 0);
    log.endPage(List.of(new long[] {3, 4}));

    long[] found =
        log.pages().stream()
            .flatMap(page -> log.read(page).matches().stream())
            .mapToLong(Match::idA)
            .sorted()
            .toArray();
    assertThat(found).isEqualTo(LongStream.range(0, MATCHES).filter(i -> i % 10 != 0).toArray());
    assertThat(log.groupsUpTo(log.pages().getLast().mark()).orElseThrow())
        .containsExactly(new long[] {3, 4});
  }
}
