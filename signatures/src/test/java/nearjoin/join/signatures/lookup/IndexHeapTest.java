package nearjoin.join.signatures.lookup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import nearjoin.join.signatures.owner.OwnerHeap;
import org.junit.jupiter.api.Test;

class IndexHeapTest {
  private static final long ROWS = 100_000_000;

  @Test
  void anIndexTakesFromAJoinsRoomAndIsRefusedBeforeItFillsTheHeap() {
    OwnerHeap heap = new OwnerHeap(128 << 20, () -> 0, OwnerHeap.Portions.USUAL);
    OwnerHeap.Share join = heap.share();
    long whole = join.workBytes();
    IndexHeap index = new IndexHeap(heap);

    index.add(ROWS);
    assertThatThrownBy(() -> index.add(2 * ROWS)).hasMessageContaining("the index of checks");
    assertThat(join.workBytes()).isEqualTo(whole - ROWS / 4);
    index.add(-ROWS);
    assertThat(join.workBytes()).isEqualTo(whole);
  }
}
