package nearjoin.records.store;

import static java.nio.file.StandardOpenOption.APPEND;
import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.records.store.StoreFixture.copy;
import static nearjoin.records.store.StoreFixture.flipByte;
import static nearjoin.records.store.StoreFixture.logIn;
import static nearjoin.records.store.StoreFixture.puts;
import static nearjoin.records.store.StoreFixture.scan;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FaultyDisk;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.Folders;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.Stamps;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveryTest {
  @TempDir Path root;
  private StoreFixture fixture;
  private Position acknowledged;
  private byte[] log;

  @BeforeEach
  void writeTwoCommits() throws IOException {
    fixture = StoreFixture.in(root);
    fixture.fill(0, 3, "early");
    copy(fixture.store(), root.resolve("old"));
    acknowledged = fixture.fill(3, 6, "late");
    log = Files.readAllBytes(logIn(fixture.store()));
  }

  @Test
  void anEmptyOrOldCopyCatchesUp() throws IOException {
    for (Path folder : fixture.folders()) {
      Folders.delete(folder);
      assertRecovers();
      copy(root.resolve("old"), folder);
      assertRecovers();
    }
  }

  @Test
  void copiesDamagedInDifferentPlacesRepairEachOther() throws IOException {
    flipByte(logIn(fixture.store()), 1);
    flipByte(logIn(fixture.mirror()), log.length - 1);
    assertRecovers();
  }

  @Test
  void aScrubMendsAnyByteOfEitherCopyWhileTheStoreIsOpen() throws IOException {
    try (RecordStore store = fixture.open()) {
      for (Path folder : fixture.folders()) {
        for (int offset = 0; offset < log.length; offset += 7) {
          flipByte(logIn(folder), offset);
          store.scrub();
          assertThat(logIn(folder)).hasBinaryContent(log);
        }
      }
    }
  }

  @Test
  void aTornTailIsCutOff() throws IOException {
    for (Path folder : fixture.folders()) {
      Files.write(logIn(folder), Arrays.copyOf(log, 30), APPEND);
    }
    assertRecovers();
  }

  @Test
  void damageToAnyAcknowledgedByteOfBothCopiesIsNamedAndLeftAlone() throws IOException {
    for (int offset = 0; offset < log.length; offset++) {
      byte[] flipped = log.clone();
      flipped[offset] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(log, offset))) {
        writeToBoth(damaged);
        assertFails(ErrorCode.DAMAGED, "write 6 was acknowledged", fixture::open);
        assertThat(logIn(fixture.store())).hasBinaryContent(damaged);
      }
    }
  }

  @Test
  void afterAPowerCutDamageToTheLastWriteOfBothCopiesIsNotTakenForATornOne() throws IOException {
    FaultyDisk disk = new FaultyDisk(1);
    disk.keepNothingUnsynced();
    try (RecordStore store = fixture.open(disk)) {
      store.write(puts(6, 7, "last"));
      disk.crash();
    }
    for (Path folder : fixture.folders()) {
      flipByte(logIn(folder), Files.size(logIn(folder)) - 1);
    }
    assertFails(ErrorCode.DAMAGED, "write 7 was acknowledged", fixture::open);
  }

  @Test
  void withoutMarksAnUnreadableTailIsNotTakenForATornOne() throws IOException {
    for (Path folder : fixture.folders()) {
      flipByte(logIn(folder), log.length - 1);
      Files.delete(folder.resolve("acknowledged"));
    }
    assertFails(ErrorCode.DAMAGED, "no mark is left", fixture::open);
  }

  @Test
  void divergedCopiesAreNamed() throws IOException {
    StoreFixture other = StoreFixture.in(root.resolve("other"));
    other.fill(0, 6, "different");
    copy(other.store(), fixture.mirror());
    assertFails(ErrorCode.DAMAGED, "diverged", fixture::open);
  }

  @Test
  void aCompactedCopyDoesNotWinOverAnotherHistory() throws IOException {
    StoreFixture other = StoreFixture.in(root.resolve("other"));
    other.fill(0, 3, "different");
    try (RecordStore store = other.open()) {
      store.write(puts(0, 3, "replaced"));
      assertThat(store.retainFrom(store.position())).isTrue();
    }
    copy(other.store(), fixture.mirror());
    assertFails(ErrorCode.DAMAGED, "diverged", fixture::open);
  }

  @Test
  void aDamagedNewGenerationOnOneDiskYieldsToTheWholeOldOne() throws IOException {
    acknowledged = fixture.fill(0, 6, "replaced");
    log = Files.readAllBytes(logIn(fixture.mirror()));
    copy(fixture.mirror(), root.resolve("before-the-swap"));
    try (RecordStore store = fixture.open()) {
      assertThat(store.retainFrom(acknowledged)).isTrue();
    }
    copy(root.resolve("before-the-swap"), fixture.mirror());
    flipByte(logIn(fixture.store()), Files.size(logIn(fixture.store())) - 1);
    assertRecovers();
  }

  @Test
  void anotherOfficesFolderIsRefused() {
    assertFails(
        ErrorCode.BAD_INPUT,
        "belongs to north",
        () -> RecordStore.open(Disk.REAL, Stamps.of("south"), fixture.folders()));
  }

  @Test
  void aLaterReleasesLogIsRefusedAsTooNew() throws IOException {
    byte[] opening = new ByteWriter().raw(new FileFormat("record log", 2).header()).toBytes();
    writeToBoth(Frame.of(0, Frame.OPENING, opening).bytes());
    assertFails(ErrorCode.UNSUPPORTED_VERSION, "too new", fixture::open);
  }

  @Test
  void damageFoundByAReadIsRepairedOrNamed() throws IOException {
    try (RecordStore store = fixture.open()) {
      flipByte(logIn(fixture.store()), log.length - 9);
      assertThat(scan(store.at(acknowledged))).hasSize(6);
      assertThat(logIn(fixture.store())).hasBinaryContent(log);

      flipByte(logIn(fixture.store()), log.length - 9);
      flipByte(logIn(fixture.mirror()), log.length - 9);
      assertFails(ErrorCode.DAMAGED, "Every copy", () -> store.get("id5"));
    }
  }

  @Test
  void aMutatedBlockUnderAValidChecksumGivesAnErrorOrRecords() throws IOException {
    List<Frame> frames = new ArrayList<>();
    StoreFolders folders =
        new StoreFolders(Disk.REAL, Stamps.of(StoreFixture.OFFICE), fixture.folders());
    MirrorScan.walk(folders, folders.logs(0), finding -> frames.add(finding.frame()));
    Random random = new Random(1);
    int refused = 0;
    for (int round = 0; round < 1000; round++) {
      byte[] body = frames.get(1).body();
      body[random.nextInt(body.length)] = (byte) random.nextInt();
      Frame mutated = Frame.of(frames.get(0).checksum(), Frame.BLOCK, body);
      writeToBoth(new ByteWriter().raw(frames.get(0).bytes()).raw(mutated.bytes()).toBytes());
      LogIndex index = new LogIndex();
      try (LogReader reader = new LogReader(new Log(folders, 0, index))) {
        index.add(frames.get(0));
        index.add(mutated);
        assertThat(reader.versions(0)).hasSameSizeAs(reader.block(0).entries());
      } catch (NearjoinException e) {
        assertThat(e.code()).isEqualTo(ErrorCode.DAMAGED);
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  private void writeToBoth(byte[] content) throws IOException {
    for (Path folder : fixture.folders()) {
      Files.write(logIn(folder), content);
    }
  }

  private void assertRecovers() throws IOException {
    try (RecordStore store = fixture.open()) {
      assertThat(store.position()).isEqualTo(acknowledged);
    }
    for (Path folder : fixture.folders()) {
      assertThat(logIn(folder)).hasBinaryContent(log);
    }
  }
}
