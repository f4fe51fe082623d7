package nearjoin.join.signatures.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import nearjoin.common.SmallHeap;
import nearjoin.join.signatures.messages.CutStatement;
import nearjoin.join.signatures.messages.GapList;
import nearjoin.join.signatures.messages.OfficeStatement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManyDeathsTest {
  private static final int A_NIGHT = 300_000;
  private static final int NIGHTS = 20;

  @Test
  void aLeaderHoldsSixMillionDeathsInASmallHeap(@TempDir Path folder) throws Exception {
    SmallHeap.run(48, getClass(), "acceptNights", folder);
  }

  static void acceptNights(Path unused) {
    OfficeAccount account = new OfficeAccount("a");
    for (int run = 1; run <= NIGHTS; run++) {
      long[] deaths = LongStream.iterate(run, name -> name + 50).limit(A_NIGHT).toArray();
      var cut = new CutStatement(run, run, 0, new long[1], GapList.of(deaths));
      byte[] message = new OfficeStatement(1, true, List.of(cut)).encode();
      assertThat(account.accept(List.of(), OfficeStatement.decode(message))).isFalse();
    }
    account.rebase(3);

    for (long name = 0; name < 51L * A_NIGHT; name += 97) {
      boolean dead = name < 50L * A_NIGHT && name % 50 > 3 && name % 50 <= 7;
      assertThat(account.isDeadBy(name, 7)).isEqualTo(dead);
    }
    assertThat(account.deadBy(7).count()).isEqualTo(4L * A_NIGHT);
    assertThat(account.heapBytes()).isGreaterThan((NIGHTS - 3L) * A_NIGHT);
  }
}
