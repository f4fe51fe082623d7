package nearjoin.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import nearjoin.client.ClusterClient;
import nearjoin.client.RunsClient;
import nearjoin.client.Target;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.lab.bench.Faults.Way;
import nearjoin.lab.oracle.PairTally;
import nearjoin.lab.oracle.PublishedPairs;
import nearjoin.lab.oracle.RuleOracles;

/**
 * Cuts off some offices that own nothing until there is an interim result that lacks only them. Its
 * pairs among the other offices must be the oracle's.
 */
final class InterimWatch implements Disturbance {
  private static final Duration LOOK_AGAIN = Duration.ofSeconds(1);

  private final Outages outages;
  private final ClusterClient client;
  private final BenchInput input;
  private final int day;
  private final int count;
  private Set<String> absent = Set.of();

  InterimWatch(Outages outages, BenchInput input, int day, int count) {
    this.outages = outages;
    this.client = outages.cluster().client();
    this.input = input;
    this.day = day;
    this.count = count;
  }

  @Override
  public void prepare(Roles roles) throws IOException, InterruptedException {
    absent = Set.copyOf(roles.withNone().stream().limit(count).toList());
    if (absent.size() < count) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "Only " + absent.size() + " offices are neither voters nor owners.");
    }
    outages.begin(absent, Way.CUT);
  }

  @Override
  public String disturb(RunWatch run) throws IOException, InterruptedException {
    while (!run.endsWithin(LOOK_AGAIN)) {
      JsonNode interim = client.voters().get(Target.of("interim")).path("interim");
      if (lacksOnlyTheAbsent(interim)) {
        return check(interim, run);
      }
    }
    outages.end(absent, Way.CUT);
    return "The run ended with no interim result for all the offices that were there.";
  }

  private boolean lacksOnlyTheAbsent(JsonNode interim) {
    Set<String> lacking =
        interim
            .path("lacking_offices")
            .valueStream()
            .map(JsonNode::asText)
            .collect(Collectors.toSet());
    return lacking.equals(absent) && interim.path("lacking_cells").isEmpty();
  }

  private String check(JsonNode interim, RunWatch run) throws IOException, InterruptedException {
    double ready = run.seconds();
    Target pairs = Target.of("pairs").with("interim", interim.path("id").asText());
    PairTally found =
        PublishedPairs.of(client, pairs, _ -> {})
            .tally(pair -> !absent.contains(pair.officeA()) && !absent.contains(pair.officeB()));
    double back = run.seconds();
    outages.end(absent, Way.CUT);
    // The oracle would slow the run down.
    run.awaitEnd();
    var settings = RunsClient.settingsOf(client.runs().get(interim.path("run").asLong()));
    var present = input.live(day).stream().filter(batch -> !absent.contains(batch.office()));
    PairTally right = RuleOracles.of(present.toList(), settings).tally();
    if (!right.agreesWith(found)) {
      throw new NearjoinException(
          ErrorCode.DAMAGED,
          "The interim result's %d pairs among the offices that were there are not the oracle's %d."
              .formatted(found.pairs(), right.pairs()));
    }
    return String.format(
        Locale.ROOT,
        "With %d offices away, an interim result was ready after %.1f s, with exactly the others'"
            + " %d pairs. They came back after %.1f s.",
        count,
        ready,
        found.pairs(),
        back);
  }
}
