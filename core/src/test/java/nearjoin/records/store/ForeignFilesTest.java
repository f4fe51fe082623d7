package nearjoin.records.store;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.records.store.StoreFixture.backUp;
import static nearjoin.records.store.StoreFixture.copy;
import static nearjoin.records.store.StoreFixture.logIn;
import static nearjoin.records.store.StoreFixture.put;
import static nearjoin.records.store.StoreFixture.puts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FaultyDisk;
import nearjoin.common.disk.Folders;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.ClusterId;
import nearjoin.common.identity.FolderStamp;
import nearjoin.common.identity.Stamp;
import nearjoin.records.store.Restore.Mode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An office meets the files of its namesake, whose log is compacted beyond its own last write. */
class ForeignFilesTest {
  private static final Stamp ELSEWHERE = new Stamp(new ClusterId(2), StoreFixture.OFFICE);

  enum Origin {
    ANOTHER_CLUSTER,
    THE_SAME_AUTHORITY,
    AN_EARLIER_RELEASE
  }

  @TempDir Path root;
  private StoreFixture real;
  private StoreFixture trial;
  private Path trialBackup;
  private Position own;

  @BeforeEach
  void writeTheRealRecords() {
    real = StoreFixture.in(root.resolve("real"));
    trial = StoreFixture.in(root.resolve("trial"));
    trialBackup = root.resolve("trial.backup");
    own = real.fill(0, 20, "real");
  }

  @ParameterizedTest
  @EnumSource
  void aForeignMirrorStopsTheStartAndNothingIsLost(Origin origin) throws IOException {
    runTrial(origin);
    if (origin == Origin.AN_EARLIER_RELEASE) {
      removeIdentity(real);
      removeIdentity(trial);
    }
    copy(trial.mirror(), real.mirror());
    assertRefused(origin, real::open);
    assertThat(logIn(real.mirror())).hasSameBinaryContentAs(logIn(trial.mirror()));
    Folders.delete(real.mirror());
    assertOpensAt(own);
  }

  @ParameterizedTest
  @EnumSource
  void aForeignBackupIsRefused(Origin origin) throws IOException {
    runTrial(origin);
    if (origin == Origin.AN_EARLIER_RELEASE) {
      removeIdentity(real);
    }
    assertRefused(origin, () -> real.restore().from(trialBackup, Mode.MERGE));
    assertRefused(origin, () -> real.restore().from(trialBackup, Mode.SALVAGE));
    assertOpensAt(own);
  }

  @Test
  void anotherClustersRecordsAreAdoptedOnlyOnRequest() throws IOException {
    Position theirs = runTrial(Origin.ANOTHER_CLUSTER);
    assertRefused(Origin.ANOTHER_CLUSTER, () -> real.restore().from(trialBackup, Mode.REPLACE));
    real.restore().adopting(() -> {}).from(trialBackup, Mode.REPLACE);
    assertOpensAt(theirs);

    assertRefused(Origin.ANOTHER_CLUSTER, trial::open);
    Restore brokenOff =
        trial
            .restore()
            .adopting(
                () -> {
                  throw new IllegalStateException("The old cluster's roster is still there.");
                });
    assertThatIllegalStateException().isThrownBy(() -> brokenOff.withoutBackup(Mode.MERGE));
    assertRefused(Origin.ANOTHER_CLUSTER, trial::open);
    assertThat(trial.restore().adopting(() -> {}).withoutBackup(Mode.MERGE)).isEqualTo(theirs);
    trial.open().close();
  }

  @Test
  void anOwnMirrorFromBeforeACompactionIsRebuilt() throws IOException {
    Path old = root.resolve("old");
    copy(real.mirror(), old);
    Position compacted;
    try (RecordStore store = real.open()) {
      compacted = rewriteAndCompact(store);
    }
    copy(old, real.mirror());
    assertOpensAt(compacted);
  }

  @Test
  void anEarlierReleasesStoreGainsItsIdentityWhereverThePowerFails() throws IOException {
    removeIdentity(real);
    Position position;
    boolean crashed = true;
    for (int operations = 0; crashed; operations++) {
      copy(real.store(), trial.store());
      copy(real.mirror(), trial.mirror());
      FaultyDisk disk = new FaultyDisk(operations);
      disk.crashAfter(operations);
      try (RecordStore store = trial.open(disk)) {
        store.write(List.of(put("later", "text")));
      } catch (NearjoinException _) {
        assertThat(disk.hasCrashed()).isTrue();
      }
      crashed = disk.hasCrashed();
      try (RecordStore store = trial.open(disk.restarted())) {
        store.requireHistory(own);
        store.write(List.of(put("later", "text")));
        position = store.position();
      }
      assertThat(position.records()).isEqualTo(own.records() + 1);
      assertThat(new FolderStamp(Disk.REAL, trial.mirror()).read()).contains(StoreFixture.STAMP);
      assertThat(frames(logIn(trial.mirror())))
          .filteredOn(f -> f.kind() == Frame.LINEAGE)
          .hasSize(1);
    }
  }

  private Position runTrial(Origin origin) throws IOException {
    Stamp stamp = origin == Origin.ANOTHER_CLUSTER ? ELSEWHERE : StoreFixture.STAMP;
    try (RecordStore store = RecordStore.open(Disk.REAL, stamp, trial.folders())) {
      rewriteAndCompact(store);
      return backUp(store, trialBackup).position();
    }
  }

  private static Position rewriteAndCompact(RecordStore store) {
    Stream.of("one", "two", "three").forEach(text -> store.write(puts(0, 20, text)));
    assertThat(store.retainFrom(store.position())).isTrue();
    return store.position();
  }

  private static void assertRefused(Origin origin, Runnable use) {
    if (origin == Origin.ANOTHER_CLUSTER) {
      assertFails(
          ErrorCode.BAD_INPUT, "belongs to north of cluster " + ELSEWHERE.cluster(), use::run);
    } else {
      assertFails(ErrorCode.DAMAGED, "come from the same store", use::run);
    }
  }

  private void assertOpensAt(Position position) {
    try (RecordStore store = real.open()) {
      assertThat(store.position()).isEqualTo(position);
    }
  }

  /** Leaves the folders as release 0.3.0 wrote them. */
  private static void removeIdentity(StoreFixture fixture) throws IOException {
    for (Path folder : fixture.folders()) {
      Files.delete(folder.resolve(FolderStamp.FILE_NAME));
      Path log = logIn(folder);
      List<Frame> kept = new ArrayList<>();
      for (Frame frame : frames(log)) {
        if (frame.kind() != Frame.LINEAGE) {
          int link = kept.isEmpty() ? 0 : kept.getLast().checksum();
          kept.add(Frame.of(link, frame.kind(), frame.body()));
        }
      }
      new StoreFolders(Disk.REAL, StoreFixture.STAMP, List.of())
          .edit(List.of(log), file -> Frame.writeAll(kept, file.truncate(0), 0));
    }
  }

  private static List<Frame> frames(Path log) {
    List<Frame> frames = new ArrayList<>();
    StoreFolders folders = new StoreFolders(Disk.REAL, StoreFixture.STAMP, List.of());
    MirrorScan.walk(folders, List.of(log), finding -> frames.add(finding.frame()));
    return frames;
  }
}
