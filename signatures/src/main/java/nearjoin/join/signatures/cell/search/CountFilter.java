package nearjoin.join.signatures.cell.search;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/**
 * The innermost loop of the join. It adds up the columns of a probe's ranks in a {@link BitMatrix},
 * in counters of one bit for each row, and notes the rows that reach a small count.
 */
interface CountFilter {
  /** The launcher gives a node the module. Without it, no class of it is loaded. */
  boolean HAS_VECTORS = ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent();

  /** Without the optimising compiler, vectors stay a hundred times as slow. */
  boolean COMPILES_VECTORS =
      HAS_VECTORS
          && ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
              .getVMOption("TieredStopAtLevel")
              .getValue()
              .equals("4");

  static CountFilter best(boolean mayUseVectors) {
    return HAS_VECTORS && mayUseVectors ? VectorFilter.orScalar() : new ScalarFilter();
  }

  /** The longs in a column. */
  int words();

  /** The highest count that it can look for. */
  int mostCount();

  /**
   * Finds the first probe that a row of another office shares {@code needed} ranks with, of those
   * before position {@code end}, and leaves these rows in the matrix's hits. It may read one more
   * rank, and gives up at a probe with too many skips.
   *
   * @return the probe's index, or -1
   */
  int next(
      BitMatrix matrix, SortedRows probes, int from, int to, int mostSkips, int end, int needed);
}
