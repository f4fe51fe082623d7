package nearjoin.client.ingest.files;

import java.util.concurrent.Semaphore;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Heap for what a format's library holds of one file. Offices load side by side, so their files
 * take turns where half the heap is too little for all.
 */
public final class HeapShare implements AutoCloseable {
  private static final int ALL_MIB = (int) (Runtime.getRuntime().maxMemory() >> 20) / 2;
  private static final Semaphore FREE_MIB = new Semaphore(ALL_MIB, true);

  /** A little under half, since some collectors keep a part of the heap back. */
  private static final int MIB_PER_GIB_OF_HEAP = 450;

  private int mib;

  private HeapShare(int mib) {
    this.mib = mib;
  }

  /** Waits for its turn, so a thread must hold no other share. */
  public static HeapShare of(String what, long bytes) {
    long mib = Math.max(0, bytes >> 20);
    if (mib > ALL_MIB) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "%s needs more memory. Set NEARJOIN_JAVA_OPTS=-Xmx%dg, or save the table as CSV."
              .formatted(what, mib / MIB_PER_GIB_OF_HEAP + 1));
    }
    if (mib > 0) {
      FREE_MIB.acquireUninterruptibly((int) mib);
    }
    return new HeapShare((int) mib);
  }

  @Override
  public void close() {
    FREE_MIB.release(mib);
    mib = 0;
  }
}
