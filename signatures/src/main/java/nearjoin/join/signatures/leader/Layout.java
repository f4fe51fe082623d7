package nearjoin.join.signatures.leader;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.CapacityReport;
import nearjoin.join.signatures.plan.Estimate;
import nearjoin.join.signatures.plan.OwnerCapacity;
import nearjoin.join.signatures.plan.Plan;

/**
 * The plan, and each cell's owner. Both are logged, and outlast a run that fails.
 *
 * @param covered the records that the plan's rule covered at the last sample
 * @param all the records that there were then
 */
record Layout(Plan plan, List<OwnerCapacity> owners, long covered, long all) {
  private static final String PLAN = "plan";
  private static final String OWNERS = "owners";

  /** Empty if there is none, or it is of other rules than this release's. */
  static Optional<Layout> logged(OpenRuns runs) {
    try {
      Plan plan = Plan.decode(runs.kept(PLAN).orElse(new byte[0]));
      ByteReader in = new ByteReader(runs.kept(OWNERS).orElse(new byte[0]));
      if (in.number() != plan.digest()) {
        return Optional.empty();
      }
      List<OwnerCapacity> owners = in.list(() -> CapacityReport.decode(in.bytes()).capacity());
      return Optional.of(
          plan.settings().coverage() == null
              ? new Layout(plan, owners, plan.records(), plan.records())
              : new Layout(plan, owners, in.number(), in.number()));
    } catch (NearjoinException unreadable) {
      return Optional.empty();
    }
  }

  void log(OpenRuns runs) throws InterruptedException {
    runs.keep(PLAN, plan.encode());
    logOwners(runs);
  }

  Layout moved(int cell, OwnerCapacity to, OpenRuns runs) throws InterruptedException {
    List<OwnerCapacity> now = new ArrayList<>(owners);
    now.set(cell, to);
    Layout next = new Layout(plan, now, covered, all);
    next.logOwners(runs);
    return next;
  }

  Layout recounted(long nowCovered, long nowAll, OpenRuns runs) throws InterruptedException {
    Layout next = new Layout(plan, owners, nowCovered, nowAll);
    next.logOwners(runs);
    return next;
  }

  String owner(int cell) {
    return owners.get(cell).office();
  }

  List<String> ownerNames() {
    return owners.stream().map(OwnerCapacity::office).distinct().toList();
  }

  long cellsOf(String office) {
    return IntStream.range(0, owners.size())
        .filter(cell -> owner(cell).equals(office))
        .mapToLong(cell -> 1L << cell)
        .sum();
  }

  /** The owner with the fastest link. */
  String planSource() {
    return Collections.max(owners, Comparator.comparingLong(OwnerCapacity::linkBitsPerSecond))
        .office();
  }

  Estimate estimate(OpenRuns.Window window) {
    return Estimate.of(
        plan, coveredAmong(Planner.records(window)), owners, new SliceChoice(window).sites());
  }

  /** About how many of so many records the plan's rule covers. */
  long coveredAmong(long records) {
    return Math.round((double) records * (double) covered / (double) Math.max(1, all));
  }

  private void logOwners(OpenRuns runs) throws InterruptedException {
    ByteWriter out = new ByteWriter().number(plan.digest());
    out.list(owners, it -> out.bytes(new CapacityReport(it).encode()));
    runs.keep(
        OWNERS,
        (plan.settings().coverage() == null ? out : out.number(covered).number(all)).toBytes());
  }
}
