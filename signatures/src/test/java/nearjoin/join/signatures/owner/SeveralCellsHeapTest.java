package nearjoin.join.signatures.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SeveralCellsHeapTest {
  private static final long LEAST_HEAP = 128 << 20;

  /** A cell fills one each with indexes, pairs, token sets and answers. */
  private static final int PARTS = 4;

  @Test
  void sixCellsAreGivenNoMoreRoomThanTheHeapHas() {
    OwnerHeap heap = new OwnerHeap(LEAST_HEAP, () -> 0, OwnerHeap.Portions.USUAL);
    List<OwnerHeap.Share> cells = Stream.generate(heap::shareOfCell).limit(6).toList();

    assertThat(cells.stream().mapToLong(it -> PARTS * it.partBytes()).sum()).isLessThan(LEAST_HEAP);
  }
}
