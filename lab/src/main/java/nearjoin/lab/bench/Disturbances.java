package nearjoin.lab.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import nearjoin.lab.workload.WorkloadSpec;
import org.jspecify.annotations.Nullable;

/** All that a plan does to the nodes during its runs. */
final class Disturbances {
  private final BenchPlan plan;
  private final Outages outages;
  private final List<Disturbance> always = new ArrayList<>();
  private final List<Strike> strikes;
  private final List<Disturbance> faults = new ArrayList<>();

  Disturbances(BenchPlan plan, TestCluster cluster, @Nullable PacketFilter packets)
      throws IOException, InterruptedException {
    this.plan = plan;
    outages = new Outages(cluster, packets);
    Faults wanted = plan.faults();
    WorkloadSpec spec = plan.input().spec();
    long seed = spec == null ? 1 : spec.seed();
    if (plan.harsh() && packets != null) {
      always.add(new HarshNetwork(cluster, packets, plan.input().offices().getLast()));
    }
    if (plan.probe()) {
      always.add(new SingleWrites(cluster.client(), plan.largestOffice()));
    }
    strikes = wanted.strikes().stream().map(it -> new Strike(outages, it, seed)).toList();
    if (wanted.dropOuts() != null) {
      faults.add(new Churn(outages, wanted.dropOuts(), seed));
    }
  }

  List<Disturbance> on(int day) {
    List<Disturbance> today = new ArrayList<>(always);
    if (day >= plan.faults().firstDay()) {
      if (!strikes.isEmpty()) {
        today.add(strikes.get((day - plan.faults().firstDay()) % strikes.size()));
      }
      today.addAll(faults);
      if (plan.faults().awayOffices() > 0) {
        today.add(new InterimWatch(outages, plan.input(), day, plan.faults().awayOffices()));
      }
    }
    return today;
  }
}
