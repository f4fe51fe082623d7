package nearjoin.cluster.resultstore;

import static nearjoin.common.disk.Failures.assertFails;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import nearjoin.common.SmallHeap;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.ErrorCode;
import nearjoin.net.transport.Route;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeBlobTest {
  private static final Route ROUTE = new Route(127, "test");

  @Test
  void aFileThatIsTooLargeForTheHeapIsRefused(@TempDir Path folder) throws Exception {
    SmallHeap.run(80, getClass(), "fetch", folder);
  }

  static void fetch(Path folder) {
    LoneVoter leader = new LoneVoter(LoneVoter.founded(List.of()), Disk.REAL, folder.resolve("a"));
    BlobFetcher.Source large =
        (_, offset, length) -> Optional.of(new byte[offset < (100 << 20) ? length : 0]);
    var _ = new BlobFetcher(leader.context, ROUTE, large);
    var follower = new BlobFetcher(leader.peer(folder.resolve("b")).context, ROUTE, large);

    assertFails(ErrorCode.OVER_LIMIT, "of heap", () -> follower.checkedFrom(LoneVoter.NAME, "any"));
  }
}
