package nearjoin.records.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static nearjoin.records.store.StoreFixture.backUp;
import static nearjoin.records.store.StoreFixture.copy;
import static nearjoin.records.store.StoreFixture.logIn;
import static nearjoin.records.store.StoreFixture.put;
import static nearjoin.records.store.StoreFixture.puts;
import static nearjoin.records.store.StoreFixture.scan;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FaultyDisk;
import nearjoin.common.error.NearjoinException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ErasureTest {
  private static final String PERSON = "owner-Quillfeather";
  private static final String SECRET = "Quillfeather";

  @TempDir Path root;
  private StoreFixture fixture;
  private final List<Position> cutoffs = new ArrayList<>();

  /** Enough text follows the first version for it to become part of a dictionary. */
  @BeforeEach
  void writeTwoVersionsAmongOthers() {
    fixture = StoreFixture.in(root.resolve("office"));
    try (RecordStore store = fixture.open()) {
      for (int version = 0; version < 2; version++) {
        store.write(List.of(put(PERSON, "Ada " + SECRET + " " + version)));
        store.write(puts(0, 1500, "a deed of some length, ".repeat(3) + version));
        cutoffs.add(store.position());
      }
    }
  }

  @Test
  void noCopyAndNoLaterBackupHoldsTheTextAndEveryCutoffStillChecks() throws IOException {
    assertThat(textIn(fixture.store())).contains(SECRET);
    Path backup = root.resolve("backup");
    try (RecordStore store = fixture.open()) {
      assertThat(erase(store, PERSON)).isEqualTo(2);
      assertThat(erase(store, PERSON)).isZero();
      backUp(store, backup);
    }
    StoreFixture restored = StoreFixture.in(root.resolve("restored"));
    restored.restore().from(backup, Restore.Mode.MERGE);
    assertErased(fixture);
    assertErased(restored);
  }

  @Test
  void aLaterCompactionKeepsItErasedAndTheIdCanBeUsedAgain() throws IOException {
    try (RecordStore store = fixture.open()) {
      erase(store, PERSON);
      assertThat(store.retainFrom(cutoffs.removeLast())).isTrue();
    }
    cutoffs.clear();
    assertErased(fixture);
    try (RecordStore store = fixture.open()) {
      store.write(List.of(put(PERSON, "another")));
      assertThat(erase(store, PERSON)).isOne();
      assertThat(store.position().records()).isEqualTo(1500);
    }
    assertErased(fixture);
  }

  @Test
  void anOlderBackupOfTheSameWritesDoesNotBringItBack() throws IOException {
    Path backup = root.resolve("backup");
    try (RecordStore store = fixture.open()) {
      store.write(List.of(Change.delete(PERSON)));
      backUp(store, backup);
      erase(store, PERSON);
    }
    fixture.restore().from(backup, Restore.Mode.MERGE);
    assertErased(fixture);
  }

  @Test
  void afterAPowerCutAtAnyStepTheSameCallFinishesIt() throws IOException {
    StoreFixture trial = StoreFixture.in(root.resolve("trial"));
    boolean crashed = true;
    for (int operations = 0; crashed; operations += 7) {
      copy(fixture.store(), trial.store());
      copy(fixture.mirror(), trial.mirror());
      FaultyDisk disk = new FaultyDisk(operations);
      boolean confirmed = false;
      try (RecordStore store = trial.open(disk)) {
        disk.crashAfter(operations);
        erase(store, PERSON);
        confirmed = true;
        crashed = false;
        disk.crash();
      } catch (NearjoinException _) {
        assertThat(disk.hasCrashed()).isTrue();
      }
      try (RecordStore store = trial.open(disk.restarted())) {
        if (!confirmed) {
          erase(store, PERSON);
        }
      }
      assertErased(trial);
    }
  }

  @Test
  void aSalvageThatCutsTheDeletionOffLeavesNoRecordWithoutAnId() throws IOException {
    try (RecordStore store = fixture.open()) {
      erase(store, PERSON);
    }
    for (Path folder : fixture.folders()) {
      StoreFixture.flipByte(logIn(folder), Files.size(logIn(folder)) - 1);
    }
    Position salvaged = fixture.restore().withoutBackup(Restore.Mode.SALVAGE);
    assertThat(salvaged.records()).isEqualTo(1500);
    try (RecordStore store = fixture.open()) {
      assertThat(scan(store.at(salvaged))).hasSize(1500);
      assertThat(store.retainFrom(salvaged)).isTrue();
    }
  }

  @Test
  void aFewDeadVersionsGoAfterThirtyDaysThoughAnErasureMakesANewFile() {
    Instant monthAgo = Instant.now().minus(Duration.ofDays(31));
    try (RecordStore store = fixture.open()) {
      store.retainFrom(store.position());
      store.write(List.of(Change.delete("id1")));
      assertThat(store.retainFrom(store.position(), monthAgo)).isFalse();
      erase(store, PERSON);
      assertThat(store.retainFrom(store.position())).isTrue();

      store.write(List.of(Change.delete("id2")));
      assertThat(store.retainFrom(store.position())).isFalse();
    }
  }

  private void assertErased(StoreFixture office) throws IOException {
    for (Path folder : office.folders()) {
      assertThat(textIn(folder)).doesNotContain(SECRET);
    }
    try (RecordStore store = office.open()) {
      for (Position cutoff : cutoffs) {
        assertThat(scan(store.at(cutoff))).hasSize(1500);
        assertThat(store.at(cutoff).get(PERSON)).isEmpty();
      }
      assertThat(store.version(1)).isEmpty();
    }
  }

  /** Every frame as it is stored, and every block unpacked. */
  private static String textIn(Path folder) throws IOException {
    Path file = logIn(folder);
    StoreFolders folders = new StoreFolders(Disk.REAL, StoreFixture.STAMP, List.of(folder));
    Log log = new Log(folders, folders.generations().getFirst(), new LogIndex());
    StringBuilder text = new StringBuilder();
    MirrorScan.walk(
        folders,
        List.of(file),
        finding -> {
          log.index().add(finding.frame());
          text.append(new String(finding.frame().bytes(), UTF_8));
        });
    try (LogReader reader = new LogReader(log)) {
      for (int block = 0; block < log.index().blockCount(); block++) {
        reader
            .versions(block)
            .forEach(it -> text.append(it.id()).append(new String(it.fields(), UTF_8)));
      }
    }
    return text.toString();
  }

  private static long erase(RecordStore store, String id) {
    return store.erase(id, store.write(List.of(Change.delete(id))).getFirst().sequence());
  }
}
