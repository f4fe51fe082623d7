package nearjoin.records.store;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.records.store.StoreFixture.backUp;
import static nearjoin.records.store.StoreFixture.copy;
import static nearjoin.records.store.StoreFixture.flipByte;
import static nearjoin.records.store.StoreFixture.logIn;
import static nearjoin.records.store.StoreFixture.puts;
import static nearjoin.records.store.StoreFixture.setAsideIn;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import nearjoin.common.error.ErrorCode;
import nearjoin.records.store.Restore.Mode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A snapshot of a store takes writes of its own, and then meets the store's compacted log. */
class ForkedHistoryTest {
  @TempDir Path root;
  private StoreFixture real;
  private StoreFixture fork;
  private Path backup;

  @BeforeEach
  void takeASnapshot() throws IOException {
    real = StoreFixture.in(root.resolve("real"));
    fork = StoreFixture.in(root.resolve("fork"));
    backup = root.resolve("backup");
    real.fill(0, 50, "shared");
    copy(real.store(), fork.store());
    copy(real.mirror(), fork.mirror());
  }

  @Test
  void aForkThatShowsStopsAStartAndARestore() throws IOException {
    correctAndCompact(1);
    Position forked = fork.fill(100, 105, "only here");
    assertFails(ErrorCode.DAMAGED, "diverged", () -> fork.restore().from(backup, Mode.MERGE));
    copy(fork.mirror(), real.mirror());
    assertFails(ErrorCode.DAMAGED, "diverged", real::open);
    assertThat(logIn(real.mirror())).hasSameBinaryContentAs(logIn(fork.mirror()));
    try (RecordStore store = fork.open()) {
      assertThat(store.position()).isEqualTo(forked);
    }
  }

  @Test
  void aStartSetsAsideALogThatTheCompactionHasLeftNothingToCompareWith() throws IOException {
    Position compacted = correctAndCompact(2);
    fork.fill(100, 105, "only here");
    copy(fork.mirror(), real.mirror());
    try (RecordStore store = real.open()) {
      assertThat(store.position()).isEqualTo(compacted);
    }
    assertThat(logIn(setAsideIn(real.mirror()).getFirst()))
        .hasSameBinaryContentAs(logIn(fork.mirror()));
  }

  @Test
  void aRestoreGivesSuchALogUpOnlyOnRequest() throws IOException {
    Position compacted = correctAndCompact(2);
    fork.fill(100, 105, "only here");
    byte[] log = Files.readAllBytes(logIn(fork.store()));
    assertFails(ErrorCode.DAMAGED, "--salvage", () -> fork.restore().from(backup, Mode.MERGE));
    assertThat(logIn(fork.store())).hasBinaryContent(log);

    assertThat(fork.restore().from(backup, Mode.SALVAGE)).isEqualTo(compacted);
    assertThat(setAsideIn(fork.store())).hasSize(1);
    assertThat(logIn(setAsideIn(fork.store()).getFirst())).hasBinaryContent(log);
  }

  @Test
  void damageDoesNotHideAFork() throws IOException {
    correctAndCompact(1);
    fork.fill(100, 105, "only here");
    flipByte(logIn(fork.mirror()), 1);
    copy(fork.mirror(), real.mirror());
    real.open().close();
    assertThat(logIn(setAsideIn(real.mirror()).getFirst()))
        .hasSameBinaryContentAs(logIn(fork.mirror()));
  }

  @Test
  void aLogWhoseEndTheCompactedOnePassesThroughIsDeleted() throws IOException {
    real.fill(0, 30, "corrected");
    copy(real.mirror(), fork.mirror());
    try (RecordStore store = real.open()) {
      assertThat(store.retainFrom(store.position())).isTrue();
      store.write(puts(50, 60, "later"));
    }
    copy(fork.mirror(), real.mirror());
    real.open().close();
    assertThat(setAsideIn(real.mirror())).isEmpty();
    assertThat(logIn(real.mirror())).hasSameBinaryContentAs(logIn(real.store()));
  }

  /** A second round of corrections leaves no version with a number that the fork has used too. */
  private Position correctAndCompact(int rounds) throws IOException {
    try (RecordStore store = real.open()) {
      for (int round = 0; round < rounds; round++) {
        store.write(puts(0, 30, "corrected " + round));
      }
      assertThat(store.retainFrom(store.position())).isTrue();
      return backUp(store, backup).position();
    }
  }
}
