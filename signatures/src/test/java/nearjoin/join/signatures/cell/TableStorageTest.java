package nearjoin.join.signatures.cell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableStorageTest {
  private static final byte[] EMPTY = {};

  @TempDir Path folder;

  @Test
  void findsSparseIdsThatCameInAnyOrder() {
    SignatureTable table = open(EMPTY);
    add(table, 1, LongStream.range(0, 900).map(i -> i * 60 + 7));
    add(table, 0, LongStream.of(1L << 39));
    add(table, 1, LongStream.range(0, 900).map(i -> i * 60));
    table = open(table.checkpoint());
    long[] ids = ids(1, LongStream.of(53_947, 0, 7, 60, 7, 16_387));
    assertThat(text(table.get(ids))).isEqualTo(text(Tables.signaturesByPlace(ids)));
    assertThat(List.of(has(table, 1, 8), has(table, 0, 7), has(table, 0, 1L << 39)))
        .containsExactly(false, false, true);
    assertThat(table.count()).isEqualTo(1801);
  }

  @Test
  void anOfficeThatWasRemovedMayBeAddedAgain() throws InterruptedException {
    SignatureTable table = twins(10);
    assertThat(Tables.joinNew(table, 1).newlyCrowded()).hasSize(20);
    table.removeOffice(1);
    table.remove(ids(1, LongStream.of(3, 3, 99)));
    add(table, 1, LongStream.range(0, 4));
    assertThat(List.of(table.count(), table.newCount())).containsExactly(14L, 4L);
    assertThat(table.awaitedOf(0, 99)).isEqualTo(ids(0, LongStream.range(0, 10)));
    assertThat(table.awaits(1)).isFalse();
    assertThat(Tables.joinNew(table, 9).pairs()).hasSize(2 * 4);
  }

  @Test
  void anOlderCheckpointOpensUntilItIsPruned() throws IOException, InterruptedException {
    SignatureTable table = twins(1000);
    Tables.joinNew(table, 1);
    byte[] older = table.checkpoint();
    long bytes = bytesOnDisk();
    table.remove(ids(0, LongStream.range(1, 1000)));
    table.remove(ids(1, LongStream.range(0, 900)));
    add(table, 2, LongStream.range(0, 5));
    byte[] newer = table.checkpoint();
    assertThat(open(older).count()).isEqualTo(2000);

    table.prune();
    assertFails(ErrorCode.DAMAGED, () -> open(older));
    assertThat(bytesOnDisk()).isLessThan(bytes / 10);
    table = open(newer);
    assertThat(List.of(table.count(), table.newCount())).containsExactly(106L, 5L);
    assertThat(table.awaitedOf(1, 999)).isEqualTo(ids(1, LongStream.range(900, 1000)));
    assertThat(Tables.joinNew(table, 9).pairs())
        .containsExactly(SignatureId.of(0, 0), SignatureId.of(2, 0));
  }

  @Test
  void whatFollowedACheckpointIsForgotten() {
    SignatureTable table = twins(10);
    byte[] kept = table.checkpoint();
    add(table, 2, LongStream.range(0, 50));
    byte[] lost = table.checkpoint();
    table = open(kept);
    add(table, 3, LongStream.range(0, 50));
    assertThat(has(open(table.checkpoint()), 2, 0)).isFalse();
    assertFails(ErrorCode.DAMAGED, () -> open(lost));
  }

  @Test
  void everyChangedByteAndEveryCutIsNoticed() throws IOException {
    byte[] checkpoint = twins(3).checkpoint();
    for (Path file : files()) {
      byte[] intact = Files.readAllBytes(file);
      for (int i = 0; i < intact.length; i++) {
        byte[] changed = intact.clone();
        changed[i] ^= (byte) (1 << (i % 8));
        Files.write(file, changed);
        assertFails(ErrorCode.DAMAGED, () -> Tables.joinNew(open(checkpoint), 9));
        Files.write(file, Arrays.copyOf(intact, i));
        assertFails(ErrorCode.DAMAGED, () -> open(checkpoint));
      }
      Files.delete(file);
      assertFails(ErrorCode.DAMAGED, () -> open(checkpoint));
      Files.write(file, intact);
    }
  }

  @Test
  void aBitThatFlipsWhileTheTableIsOpenFailsTheJoinAndLosesNoPair() throws Exception {
    SignatureTable table = twins(5000);
    Path file = folder.resolve("signatures-0");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
    assertFails(ErrorCode.DAMAGED, () -> Tables.joinNew(table, 9));
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
    assertThat(Tables.joinNew(table, 9).pairs()).hasSize(2 * 5000);
  }

  @Test
  void aFailedWriteAddsNothing() throws IOException {
    SignatureTable table = twins(10);
    Path file = folder.resolve("signatures-0");
    Path aside = Files.move(file, folder.resolve("aside"));
    Files.createDirectory(file);
    assertFails(ErrorCode.DISK_FAILED, () -> add(table, 2, LongStream.range(0, 5)));
    Files.delete(file);
    Files.move(aside, file);
    assertThat(open(table.checkpoint()).count()).isEqualTo(20);
  }

  @Test
  void anInterruptedJoinChangesNothing() throws InterruptedException {
    SignatureTable table = twins(5000);
    Thread.currentThread().interrupt();
    assertThatThrownBy(() -> Tables.joinNew(table, 1)).isInstanceOf(InterruptedException.class);
    assertThat(table.newCount()).isEqualTo(10_000);
    assertThat(Tables.joinNew(table, 1).newlyCrowded()).hasSize(10_000);
  }

  private SignatureTable open(byte[] checkpoint) {
    return Tables.open(folder, checkpoint);
  }

  private static boolean has(SignatureTable table, int office, long place) {
    return table.roughLengths(new long[] {SignatureId.of(office, place)})[0] > 0;
  }

  /** Two offices with the same signatures. */
  private SignatureTable twins(int count) {
    SignatureTable table = open(EMPTY);
    add(table, 0, LongStream.range(0, count));
    add(table, 1, LongStream.range(0, count));
    return table;
  }

  private static void add(SignatureTable table, int office, LongStream places) {
    long[] ids = ids(office, places);
    table.add(ids, Tables.signaturesByPlace(ids));
  }

  private static long[] ids(int office, LongStream places) {
    return places.map(place -> SignatureId.of(office, place)).toArray();
  }

  private static String text(SignatureList list) {
    return list.count() + new String(list.ranks(), 0, list.start(list.count()));
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    }
  }

  private long bytesOnDisk() throws IOException {
    return files().stream().mapToLong(file -> file.toFile().length()).sum();
  }

  private static void assertFails(ErrorCode code, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(NearjoinException.class, e -> assertThat(e.code()).isEqualTo(code));
  }
}
