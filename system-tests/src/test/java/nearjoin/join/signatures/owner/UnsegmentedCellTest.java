package nearjoin.join.signatures.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.identity.Stamp;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.runtime.LiveRules;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.results.ResultHeap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnsegmentedCellTest {
  private static final String ARCHIVE = "system-tests/src/test/resources/releases/7a9cd33.tar.xz";
  private static final String WORK = "./office-0003/work/signatures";

  @TempDir Path folder;
  private Plan plan;
  private ManifestFolder files;

  @Test
  void aReleasedCellOpensWholeAlsoAfterACrashOnTheWay() throws Exception {
    Process tar = new ProcessBuilder("tar", "-xf", ARCHIVE, "-C", folder.toString(), WORK).start();
    assertThat(tar.waitFor()).isZero();
    Path work = folder.resolve(WORK);
    Path cell = work.resolve("cell-0-8fddfb94e5cf8c97");
    plan = Plan.decode(read(work.resolve("plan"), new FileFormat("plan", 1)));
    Stamp stamp =
        Stamp.read(
            new ByteReader(read(cell.resolve("manifest"), new FileFormat("join manifest", 2))));
    files =
        new ManifestFolder(
            new SignatureContext(
                null,
                null,
                Disk.REAL,
                stamp,
                work,
                null,
                0,
                1,
                new LiveRules(),
                ResultHeap.OF_THIS_NODE),
            cell);

    CellState neverCommitted = open(1000);
    List<String> whole = contentOf(neverCommitted);
    assertThat(neverCommitted.baseRun()).isPositive();
    assertThat(neverCommitted.steps).allMatch(step -> step.table.count() > 0 && !step.hasNew());
    assertThat(neverCommitted.sources.all()).hasSize(4);

    CellState upgraded = open(5);
    assertThat(upgraded.hasManifest()).isFalse();
    upgraded.commit();

    CellState reopened = open(5);
    assertThat(reopened.hasManifest()).isTrue();
    assertThat(contentOf(reopened)).isEqualTo(whole);
    assertThat(cell.resolve("step-0/signatures-2")).doesNotExist();
    assertThat(cell.resolve("step-0/signatures-4")).exists();
  }

  private CellState open(int segmentRows) {
    OwnerHeap heap =
        new OwnerHeap(1 << 30, () -> 0, new OwnerHeap.Portions(segmentRows, 0, 1 << 20));
    return new CellState(plan, files, Long.MAX_VALUE, heap.share(), 1);
  }

  private static List<String> contentOf(CellState state) {
    List<String> content = new ArrayList<>();
    for (Step step : state.steps) {
      long found = 0;
      for (Source source : state.sources.all()) {
        long[] ids =
            LongStream.range(0, 1000)
                .map(place -> SignatureId.of(source.number, place))
                .filter(id -> step.table.roughLengths(new long[] {id})[0] > 0)
                .toArray();
        SignatureList all = step.table.get(ids);
        content.add(source.head + new String(all.ranks(), 0, all.start(all.count())));
        found += ids.length;
      }
      assertThat(found).isEqualTo(step.table.count());
    }
    return content;
  }

  private static byte[] read(Path file, FileFormat format) {
    return new SealedFile(Disk.REAL, file, format).read();
  }
}
