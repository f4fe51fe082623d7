package nearjoin.records.store;

import static nearjoin.records.store.StoreFixture.puts;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import nearjoin.common.disk.Containment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupHistoryTest {
  @TempDir Path root;

  @Test
  void aStoreContinuesItsOwnBackupsAlsoAfterACompaction() throws IOException {
    try (RecordStore store = StoreFixture.in(root).open()) {
      Path empty = save(store, "empty");
      store.write(puts(0, 500, "first"));
      Path first = save(store, "first");
      store.write(puts(0, 500, "second"));
      Path second = save(store, "second");
      assertThat(store.retainFrom(store.position())).isTrue();
      Path compacted = save(store, "compacted");

      assertThat(BackupHistory.compare(empty, first)).isEqualTo(Containment.PROVEN);
      assertThat(BackupHistory.compare(first, second)).isEqualTo(Containment.PROVEN);
      assertThat(BackupHistory.compare(first, compacted)).isEqualTo(Containment.PROVEN);
      assertThat(BackupHistory.compare(second, compacted)).isEqualTo(Containment.PROVEN);
      assertThat(BackupHistory.compare(second, first)).isEqualTo(Containment.DISPROVEN);
    }
  }

  @Test
  void aStoreThatBeganAnewDoesNotHoweverFarItHasCome() throws IOException {
    Path before;
    try (RecordStore lost = StoreFixture.in(root.resolve("lost")).open()) {
      lost.write(puts(0, 10, "lost"));
      before = save(lost, "before");
    }
    try (RecordStore store = StoreFixture.in(root).open()) {
      store.write(puts(0, 500, "first"));
      store.write(puts(0, 500, "second"));
      assertThat(BackupHistory.compare(before, save(store, "on"))).isEqualTo(Containment.DISPROVEN);
      assertThat(store.retainFrom(store.position())).isTrue();
      assertThat(BackupHistory.compare(before, save(store, "on"))).isEqualTo(Containment.DISPROVEN);
      store.beginIncarnation(1);
      assertThat(BackupHistory.compare(before, save(store, "on"))).isEqualTo(Containment.UNKNOWN);
    }
  }

  private Path save(RecordStore store, String name) throws IOException {
    StoreFixture.backUp(store, root.resolve(name));
    return root.resolve(name);
  }
}
