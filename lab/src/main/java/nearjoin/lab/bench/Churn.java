package nearjoin.lab.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import nearjoin.lab.bench.Faults.DropOuts;
import nearjoin.lab.bench.Faults.Way;

/**
 * Keeps a share of the nodes cut off for a whole run: when one comes back, another goes. Any node
 * may be drawn, and the outages' lengths are exponential.
 */
final class Churn implements Disturbance {
  private record Outage(String office, double fromSeconds, double untilSeconds) {}

  private final Outages outages;
  private final DropOuts plan;
  private final Random random;
  private final PriorityQueue<Outage> away =
      new PriorityQueue<>(Comparator.comparingDouble(Outage::untilSeconds));

  Churn(Outages outages, DropOuts plan, long seed) {
    this.outages = outages;
    this.plan = plan;
    this.random = new Random(seed);
  }

  @Override
  public void prepare(Roles roles) throws IOException, InterruptedException {
    long atOnce = (long) Math.ceil(plan.share() * outages.cluster().offices().size());
    while (away.size() < atOnce) {
      dropAnother(0);
    }
  }

  @Override
  public String disturb(RunWatch run) throws IOException, InterruptedException {
    int atOnce = away.size();
    List<Double> lengths = new ArrayList<>();
    while (!away.isEmpty()) {
      long millis = (long) (1e3 * (away.element().untilSeconds() - run.seconds()));
      boolean ended = run.endsWithin(Duration.ofMillis(millis));
      Outage over = away.remove();
      outages.end(List.of(over.office()), Way.CUT);
      lengths.add(run.seconds() - over.fromSeconds());
      if (!ended) {
        dropAnother(run.seconds());
      }
    }
    return "%d nodes were cut off at any moment, in %d outages. The longest lasted %d s."
        .formatted(
            atOnce, lengths.size(), Math.round(lengths.stream().max(Double::compare).orElse(0.0)));
  }

  private void dropAnother(double nowSeconds) throws IOException, InterruptedException {
    List<String> present = new ArrayList<>(outages.cluster().offices());
    away.forEach(outage -> present.remove(outage.office()));
    String office = present.get(random.nextInt(present.size()));
    double seconds = random.nextExponential() * plan.meanDowntime().toMillis() / 1e3;
    outages.begin(List.of(office), Way.CUT);
    away.add(new Outage(office, nowSeconds, nowSeconds + seconds));
  }
}
