package nearjoin.records.store;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.records.store.StoreFixture.fields;
import static nearjoin.records.store.StoreFixture.put;
import static nearjoin.records.store.StoreFixture.puts;
import static nearjoin.records.store.StoreFixture.scan;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import nearjoin.common.disk.FaultyDisk;
import nearjoin.common.disk.Folders;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.identity.Stamps;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordStoreTest {
  @TempDir Path root;
  private StoreFixture fixture;

  @BeforeEach
  void placeFolders() {
    fixture = StoreFixture.in(root);
  }

  /** The process that made them may have died before it synced their parent. */
  @Test
  void foldersThatExistAlreadyAreMadeDurableToo() throws IOException {
    Path store = Files.createDirectories(root.resolve("one disk/store"));
    Path mirror = Files.createDirectories(root.resolve("another/mirror"));
    List<Path> synced = Collections.synchronizedList(new ArrayList<>());
    FaultyDisk disk = new FaultyDisk(1);
    disk.watchSyncs(synced::add);
    RecordStore.open(disk, Stamps.of("north"), List.of(store, mirror)).close();
    assertThat(synced).contains(store.getParent(), mirror.getParent());
  }

  @Test
  void theSameContentAgainChangesNothing() {
    try (RecordStore store = fixture.open()) {
      List<Change> batch = List.of(put("007", "a"), put("7", "é"), Change.delete("absent"));
      assertThat(store.write(batch))
          .containsExactly(new Receipt(1, true), new Receipt(2, true), new Receipt(3, false));
      Position position = store.position();
      assertThat(store.write(batch.subList(0, 2)))
          .containsExactly(new Receipt(1, false), new Receipt(2, false));
      assertThat(store.position()).isEqualTo(position);
      assertThat(position.dataBytes()).isEqualTo(3);
      assertThat(store.write(batch))
          .containsExactly(new Receipt(1, false), new Receipt(2, false), new Receipt(4, false));
      assertThat(store.position().sequence()).isEqualTo(4);
      assertThat(store.position().records()).isEqualTo(position.records());
      assertThat(store.position().dataBytes()).isEqualTo(3);
    }
  }

  @Test
  void aSnapshotFindsARecordByIdAsItWasThen() {
    try (RecordStore store = fixture.open()) {
      List<Snapshot> snapshots = new ArrayList<>(List.of(store.at(store.position())));
      for (Change change :
          List.of(put("a", "first"), put("a", "second"), Change.delete("a"), put("a", "third"))) {
        store.write(List.of(change, put("b", "other " + snapshots.size())));
        snapshots.add(store.at(store.position()));
      }
      assertThat(snapshots.stream().map(then -> then.get("a").map(Version::sequence).orElse(0L)))
          .containsExactly(0L, 1L, 3L, 0L, 7L);
    }
  }

  @Test
  void aWriteRefusedForOneLostLogIsNotFoundInTheOtherAfterARestart() throws IOException {
    for (Path folder : fixture.folders()) {
      try (RecordStore store = fixture.open()) {
        store.write(List.of(put("saved", "text")));
        Files.delete(StoreFixture.logIn(folder));
        assertFails(
            ErrorCode.DISK_FAILED, "Cannot write", () -> store.write(List.of(put("refused", "x"))));
      }
      try (RecordStore store = fixture.open()) {
        assertThat(store.get("saved")).isPresent();
        assertThat(store.get("refused")).isEmpty();
      }
    }
  }

  @Test
  void deadVersionsStayReadableByNumber() {
    try (RecordStore store = fixture.open()) {
      store.write(List.of(put("a", "first"), put("a", "second"), Change.delete("a")));
      assertThat(store.get("a")).isEmpty();
      assertThat(store.version(1).orElseThrow().fields()).isEqualTo(fields("first"));
      assertThat(LongStream.of(Long.MIN_VALUE, 0, 3, 4).mapToObj(store::version))
          .allMatch(version -> version.isEmpty());
    }
  }

  @Test
  void idsWithOneHashStayApart() {
    Map<Integer, String> byHash = new HashMap<>();
    String one = null;
    String other = null;
    for (int i = 0; other == null; i++) {
      one = "id" + i;
      other = byHash.put(IdTable.hash(one), one);
    }
    try (RecordStore store = fixture.open()) {
      store.write(List.of(put(one, "one")));
      assertThat(store.get(other)).isEmpty();
      store.write(List.of(put(other, "other")));
      store.write(List.of(Change.delete(one)));
      assertThat(store.get(one)).isEmpty();
      assertThat(store.get(other).orElseThrow().fields()).isEqualTo(fields("other"));
    }
  }

  @Test
  void theLargestIncompressibleRecordsSurviveARestart() {
    Random random = new Random(1);
    List<Change> large = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      byte[] noise = new byte[131_000];
      random.nextBytes(noise);
      large.add(put("id" + i, HexFormat.of().formatHex(noise)));
    }
    try (RecordStore store = fixture.open()) {
      store.write(large);
    }
    try (RecordStore store = fixture.open()) {
      assertThat(scan(store.at(store.position())).stream().map(Version::fields))
          .containsExactlyElementsOf(large.stream().map(Change::fields).toList());
    }
  }

  @Test
  void concurrentWritersGetDistinctNumbersUntilTheStoreCloses() {
    ConcurrentLinkedQueue<Long> sequences = new ConcurrentLinkedQueue<>();
    RecordStore store = fixture.open();
    try (ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Change change : puts(0, 500, "text")) {
        writers.execute(() -> sequences.add(store.write(List.of(change)).getFirst().sequence()));
      }
    }
    store.close();
    assertThat(sequences).hasSameElementsAs(LongStream.rangeClosed(1, 500).boxed().toList());
    assertFails(ErrorCode.NOT_READY, "closed", () -> store.write(puts(0, 1, "late")));
    assertFails(ErrorCode.NOT_READY, "closed", () -> store.get("id0"));
  }

  @Test
  void anInterruptedCallerHarmsNobodyElse() {
    try (RecordStore store = fixture.open()) {
      Thread.currentThread().interrupt();
      store.write(puts(0, 10, "text"));
      assertFails(ErrorCode.DISK_FAILED, "Interrupt", () -> store.get("id1"));
      assertThat(Thread.interrupted()).isTrue();
      assertThat(scan(store.at(store.position()))).hasSize(10);
    }
  }

  @Test
  void aFullMirrorRefusesWritesButNotReadsUntilThereIsRoom() {
    FaultyDisk disk = new FaultyDisk(1);
    try (RecordStore store = fixture.open(disk)) {
      store.write(List.of(put("a", "kept")));
      disk.limitRoom(fixture.mirror(), 20);
      assertFails(ErrorCode.DISK_FAILED, "No space left", () -> store.write(puts(0, 9, "refused")));
      assertThat(scan(store.at(store.position()))).extracting(Version::id).containsExactly("a");
      disk.heal();
      assertThat(store.write(List.of(put("b", "kept")))).containsExactly(new Receipt(2, true));
    }
  }

  @Test
  void noWriteIsAcknowledgedIntoADeletedFolder() throws IOException {
    try (RecordStore store = fixture.open()) {
      store.write(List.of(put("a", "kept")));
      Folders.delete(fixture.store());
      assertFails(ErrorCode.DISK_FAILED, "records-", () -> store.write(List.of(put("b", "no"))));
      assertThat(store.get("a")).isPresent();
    }
  }

  @Test
  void newFoldersAreOpenToTheirOwnerOnly() throws IOException {
    fixture.open().close();
    assertThat(Files.getPosixFilePermissions(fixture.mirror()))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void aFolderHasOneUserAtATime() {
    try (RecordStore _ = fixture.open()) {
      StoreFixture sharingTheMirror = new StoreFixture(root.resolve("other"), fixture.mirror());
      assertFails(ErrorCode.NOT_ALLOWED, "mirror is in use", sharingTheMirror::open);
    }
    assertThat(fixture.fill(0, 1, "text").sequence()).isEqualTo(1);
  }

  @Test
  void aLoggedPositionExposesALossUntilANewIncarnationBegins() throws IOException {
    Position logged = fixture.fill(0, 5, "lost");
    Folders.delete(fixture.store());
    Folders.delete(fixture.mirror());
    Position accepted;
    try (RecordStore store = fixture.open()) {
      assertFails(ErrorCode.RECORDS_LOST, "end at write 0", () -> store.at(logged));
      store.write(puts(0, 5, "else"));
      assertFails(ErrorCode.RECORDS_LOST, "another history", () -> store.at(logged));
      Position before = store.position();
      store.beginIncarnation(1);
      store.beginIncarnation(1);
      assertFails(ErrorCode.RECORDS_LOST, "incarnation 1, not 0", () -> store.at(before));
      accepted = store.position();
    }
    try (RecordStore store = fixture.open()) {
      assertThat(accepted.incarnation()).isEqualTo(1);
      assertThat(scan(store.at(accepted))).hasSize(5);
    }
  }
}
