package nearjoin.join.signatures.slices.hub;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import nearjoin.common.disk.Disk;
import nearjoin.common.identity.Stamps;
import nearjoin.config.Timing;
import nearjoin.join.signatures.cell.storage.Checkpoint;
import nearjoin.join.signatures.owner.OwnerHeap;
import nearjoin.join.signatures.plan.Registry;
import nearjoin.join.signatures.runtime.LiveRules;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.join.signatures.slices.SegmentOrder;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.results.ResultHeap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A slice with one segment, on a disk that has room for a third of another. */
class SliceTest {
  private static final int ROWS = 1000;

  private long free = 1 << 30;
  private Slice slice;
  private Checkpoint first;

  @BeforeEach
  void fill(@TempDir Path folder) throws InterruptedException {
    Disk disk =
        new Disk() {
          @Override
          public long freeBytes(Path ignored) {
            return free;
          }
        };
    var node =
        new SignatureContext(
            new MemoryNetwork(1).join("hub"),
            _ -> null,
            disk,
            Stamps.of("hub"),
            folder,
            Timing.of(Duration.ofMillis(100), Duration.ofSeconds(30)),
            0,
            1,
            new LiveRules(),
            ResultHeap.OF_THIS_NODE);
    Registry words = Registry.deal(MatchSettings.DEFAULT, 1, List.of("word"));
    var room =
        new SliceRoom(node.rules(), new OwnerHeap(1 << 30, () -> 0, OwnerHeap.Portions.USUAL));
    slice = new Slice(node, words.learn(words.candidates(1)), folder, room, new DiskClaims());
    first = slice.make(new SegmentOrder("a", 1, rows(ROWS))).checkpoint();
    free = 4000;
  }

  @Test
  void itReportsNoRoomUntilWhatItRefusedWouldFit() throws InterruptedException {
    assertThat(slice.takeStock(1).roomBytes()).isPositive();
    SegmentOrder order = new SegmentOrder("b", 2, rows(ROWS));
    assertThatThrownBy(() -> slice.make(order)).hasMessageContaining("nearly full");
    assertThat(slice.takeStock(2).roomBytes()).isZero();
    free = 40_000;
    assertThat(slice.takeStock(3).roomBytes()).isPositive();
    assertThat(slice.make(order).rows()).isEqualTo(ROWS);
  }

  @Test
  void aMergeNeedsRoomOnlyForItsLiveRows() throws InterruptedException {
    assertThatThrownBy(() -> slice.make(mergeWithout(1))).hasMessageContaining("nearly full");
    assertThat(slice.takeStock(1).roomBytes()).isPositive();
    assertThat(slice.make(mergeWithout(ROWS - 10)).rows()).isEqualTo(10);
  }

  private SegmentOrder mergeWithout(int dead) {
    return new SegmentOrder(
        "a", 2, new SegmentOrder.Merged(List.of(first), LongStream.range(0, dead).toArray()));
  }

  private static SegmentOrder.Plain rows(int count) {
    SignatureList rows = new SignatureList();
    char[] ranks = "abcdefghij".toCharArray();
    while (rows.count() < count) {
      rows.add(40, ranks, 0, ranks.length);
    }
    return new SegmentOrder.Plain(LongStream.range(0, count).toArray(), rows);
  }
}
