package nearjoin.lab.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.lab.bench.Faults.Way;
import nearjoin.lab.workload.WorkloadSpec;
import org.jspecify.annotations.Nullable;

/** All that a plan does to the nodes during its runs. */
final class Disturbances {
  private final int firstFaultyDay;
  private final List<Disturbance> always = new ArrayList<>();
  private final List<Disturbance> faults = new ArrayList<>();

  Disturbances(BenchPlan plan, TestCluster cluster, @Nullable PacketFilter packets)
      throws IOException, InterruptedException {
    var outages = new Outages(cluster, packets);
    Faults wanted = plan.faults();
    WorkloadSpec spec = plan.input().spec();
    long seed = spec == null ? 1 : spec.seed();
    firstFaultyDay = wanted.firstDay();
    if (plan.harsh() && packets != null) {
      always.add(HarshNetwork.begin(outages, packets, plan.input().offices().getLast()));
    }
    if (plan.probe()) {
      always.add(new SingleWrites(cluster.client(), plan.largestOffice()));
    }
    if (wanted.strike() != null) {
      faults.add(new Strike(outages, wanted.strike(), seed));
    }
    if (wanted.dropOuts() != null) {
      faults.add(new Churn(outages, wanted.dropOuts(), seed));
    }
    if (wanted.awayOffices() > 0 && packets != null) {
      faults.add(
          new Absence(
              outages,
              packets,
              Way.CUT,
              roles -> roles.withNone().stream().limit(wanted.awayOffices()).toList()));
    }
  }

  List<Disturbance> on(int day) {
    return day < firstFaultyDay ? always : Stream.concat(always.stream(), faults.stream()).toList();
  }
}
