package nearjoin.records.store;

import static nearjoin.records.store.StoreFixture.put;
import static nearjoin.records.store.StoreFixture.puts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.common.SmallHeap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreHeapTest {
  private static final int BATCH = 5_000;

  @Test
  void aStoreThatIsFullOfOldVersionsRefusesWritesUntilItHasDroppedThem(@TempDir Path folder)
      throws Exception {
    SmallHeap.run(48, getClass(), "reloadUntilFull", folder);
  }

  @Test
  void aStoreThatIsFullOfRecordsStillErases(@TempDir Path folder) throws Exception {
    SmallHeap.run(48, getClass(), "growUntilFull", folder);
  }

  @Test
  void soDoesOneThatRefusesDeletions(@TempDir Path folder) throws Exception {
    SmallHeap.run(48, getClass(), "deleteUntilFull", folder);
  }

  @Test
  void aScanKeepsItsViewThroughTwoCompactions(@TempDir Path folder) {
    try (RecordStore store = StoreFixture.in(folder).open()) {
      store.write(puts(0, 3000, "first"));
      store.write(puts(1000, 2000, "second"));
      Snapshot snapshot = store.at(store.position());
      List<Long> expected = StoreFixture.scan(snapshot).stream().map(Version::sequence).toList();

      List<Long> seen = new ArrayList<>();
      snapshot.scanAfter(
          0,
          _ -> true,
          version -> {
            if (seen.size() < 2) {
              store.write(puts(1500, 2500, "later" + seen.size()));
              assertThat(store.retainFrom(store.position())).isTrue();
            }
            seen.add(version.sequence());
          });

      assertThat(seen).hasSize(3000).isEqualTo(expected);
    }
  }

  static void reloadUntilFull(Path folder) {
    var _ = fillAndErase(folder, 50_000);
    try (RecordStore store = StoreFixture.in(folder).open()) {
      assertThat(store.retainFrom(store.position())).isTrue();
      assertThat(store.write(List.of(put("id1", "again"))).getFirst().changed()).isTrue();
    }
  }

  static void growUntilFull(Path folder) {
    assertThat(fillAndErase(folder, Integer.MAX_VALUE).records()).isGreaterThan(700_000);
  }

  static void deleteUntilFull(Path folder) {
    try (RecordStore store = StoreFixture.in(folder).open()) {
      fill(store, Integer.MAX_VALUE);
      assertThatThrownBy(
              () -> {
                for (int from = BATCH; from < 10_000_000; from += BATCH) {
                  store.write(
                      IntStream.range(from, from + BATCH)
                          .mapToObj(it -> Change.delete("id" + it))
                          .toList());
                }
              })
          .hasMessageContaining("MB of heap");

      Receipt deletion = store.write(List.of(Change.deleteOnce("id7"))).getFirst();
      assertThat(store.erase("id7", deletion.sequence())).isPositive();
    }
  }

  private static Position fillAndErase(Path folder, int ids) {
    try (RecordStore store = StoreFixture.in(folder).open()) {
      fill(store, ids);
      erase(store);
      return store.position();
    }
  }

  private static void fill(RecordStore store, int ids) {
    assertThatThrownBy(
            () -> {
              for (int done = 0; done < 10_000_000; done += BATCH) {
                store.write(puts(done % ids, done % ids + BATCH, "t" + done));
              }
            })
        .hasMessageContaining("MB of heap");
  }

  private static void erase(RecordStore store) {
    Receipt deletion = store.write(List.of(Change.delete("id7"))).getFirst();
    assertThat(store.erase("id7", deletion.sequence())).isPositive();
  }
}
