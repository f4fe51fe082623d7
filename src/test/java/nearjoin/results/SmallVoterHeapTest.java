package nearjoin.results;

import static nearjoin.common.disk.Failures.assertFails;

import nearjoin.common.error.ErrorCode;
import nearjoin.issues.ExpectedToFail;
import org.junit.jupiter.api.Test;

class SmallVoterHeapTest {
  /** A voter that the launcher starts with this heap runs out on so many ordinary members. */
  @Test
  @ExpectedToFail(bug = 401)
  void clustersThatEndSuchAVoterAreRefused() {
    ResultHeap heap = new ResultHeap(80 << 20);
    long bytes = ResultHeap.bytesFor(0, 2_000 * 60);

    assertFails(ErrorCode.OVER_LIMIT, "of heap", () -> heap.require(bytes, "The clusters"));
  }
}
