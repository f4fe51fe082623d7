package nearjoin.cluster.resultstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import nearjoin.cluster.log.Attempt;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.codec.Hashes;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FaultyDisk;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.Rule;
import nearjoin.results.ListedPairs;
import nearjoin.results.RecordRef;
import nearjoin.results.RecordTable;
import nearjoin.results.ResultDelta;
import nearjoin.results.query.Result;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SweeperTest {
  private static final ResultDelta NOTHING =
      new ResultDelta(false, Set.of(), Map.of(), ListedPairs.NONE, List.of());

  /** The voter stopped between the publication and its sweep, so its mark is of the run before. */
  @Test
  void aResultThatOnlyALostLogNamedIsSetAside(@TempDir Path folder) throws InterruptedException {
    MemoryLog log = LoneVoter.founded(List.of("north", "south"));
    LoneVoter voter = new LoneVoter(log, Disk.REAL, folder);
    voter.publish(NOTHING);
    MemoryLog older = log.copy();
    Attempt attempt = voter.begin();
    RunReport run = log.read(state -> state.runs().report(attempt.run()));
    String digest =
        voter
            .publisher
            .prepare(run, voter.publisher.base(), Map.of(Rule.NONE, onePair()))
            .result()
            .digest();
    voter.logPublication(attempt, digest);

    older.read(
        state -> {
          state.endEpoch(1, 9, 0);
          return state;
        });
    new LoneVoter(older, Disk.REAL, folder).sweep();

    assertThat(folder.resolve("results").resolve(Sweeper.SET_ASIDE).resolve(digest)).exists();
  }

  /** A folder of set-aside files would keep every later erasure incomplete. */
  @Test
  void aNewVoterSetsNothingAsideOfARunThatEndsBeforeItsFirstSweep(@TempDir Path folder)
      throws InterruptedException {
    LoneVoter voter = new LoneVoter(LoneVoter.founded(List.of("north")), Disk.REAL, folder);
    Attempt attempt = voter.begin();
    String digest = voter.results.addFile(new byte[] {1, 2, 3});
    voter.log.submit(new Entry.Fail(attempt.run(), "cancelled", 1));

    voter.sweep();

    assertThat(folder.resolve("results").resolve(digest)).doesNotExist();
    assertThat(folder.resolve("results").resolve(Sweeper.SET_ASIDE)).doesNotExist();
  }

  @Test
  void aLostManifestHoldsBackOnlyPagesAndAnErasureSetsThoseAside(@TempDir Path folder)
      throws IOException, InterruptedException {
    MemoryLog log = LoneVoter.founded(List.of("north", "south"));
    Path results = folder.resolve("results");
    LoneVoter before = new LoneVoter(log, Disk.REAL, folder);
    Result lost = before.publish(onePair());
    before.publish(new ResultDelta(true, Set.of(), Map.of(), ListedPairs.NONE, List.of()));
    Path manifest = Files.move(results.resolve(lost.digest()), folder.resolve("manifest"));
    List<String> pages =
        lost.segments().files().keySet().stream().map(PagedStore::fileName).toList();
    LoneVoter voter = new LoneVoter(log, Disk.REAL, folder);
    Attempt attempt = voter.begin();
    String litter = voter.results.addFile(new byte[] {1, 2, 3});
    log.submit(new Entry.Fail(attempt.run(), "cancelled", 1));

    voter.sweep();
    assertThat(results.resolve(litter)).doesNotExist();
    assertThat(pages).isNotEmpty().allMatch(it -> Files.exists(results.resolve(it)));

    voter.results.sweepAfterErasure();
    assertThat(results.resolve(Sweeper.SET_ASIDE)).isNotEmptyDirectory();

    Files.move(manifest, results.resolve(lost.digest()));
    assertThat(voter.keptPairs().getFirst()).hasSize(1);
  }

  @Test
  void aFileThatCannotBeOpenedIsNotTakenForAbsent(@TempDir Path folder)
      throws InterruptedException {
    FaultyDisk disk = new FaultyDisk(1);
    LoneVoter voter = new LoneVoter(LoneVoter.founded(List.of("north", "south")), disk, folder);
    String digest = voter.publish(onePair()).digest();
    BlobStore blobs = new BlobStore(disk, folder.resolve("results"));

    disk.setOutOfDescriptors(true);
    assertThatThrownBy(() -> blobs.get(digest)).hasMessageContaining("Too many open files");
    disk.setOutOfDescriptors(false);

    assertThat(blobs.get(digest)).isPresent();
  }

  @Test
  void aFileThatCannotBeOpenedIsReplacedByAGoodCopy(@TempDir Path folder)
      throws IOException, InterruptedException {
    LoneVoter voter =
        new LoneVoter(LoneVoter.founded(List.of("north", "south")), new FaultyDisk(1), folder);
    voter.publish(onePair());
    Path file;
    try (Stream<Path> files = Files.walk(folder)) {
      file = files.filter(it -> it.toString().endsWith(".pages")).findFirst().orElseThrow();
    }
    byte[] content = Files.readAllBytes(file);
    String digest = Hashes.sha256Hex(content);
    PagedStore pages = new PagedStore(new FaultyDisk(1), file.getParent());
    Files.delete(file);
    Files.createSymbolicLink(file, file);

    assertThatThrownBy(() -> pages.get(digest)).isInstanceOf(NearjoinException.class);
    pages.add(content);

    assertThat(pages.get(digest)).isPresent();
  }

  private static ResultDelta onePair() {
    ListedPairs.Builder pairs =
        new ListedPairs.Builder(
            RecordTable.naming(
                Stream.of(new RecordRef("north", 1, "x", ""), new RecordRef("south", 1, "y", ""))));
    pairs.add(0, 1, 9, 10);
    return new ResultDelta(false, Set.of(), Map.of(), pairs.build(), List.of());
  }
}
