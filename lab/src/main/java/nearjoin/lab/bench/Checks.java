package nearjoin.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import nearjoin.client.ClusterClient;
import nearjoin.client.RunsClient;
import nearjoin.client.Target;
import nearjoin.lab.oracle.Exactness;
import nearjoin.lab.oracle.Exactness.Total;
import nearjoin.lab.oracle.PairTally;
import nearjoin.lab.oracle.PublishedPairs;
import nearjoin.lab.oracle.RuleOracles;
import nearjoin.records.tokens.MatchSettings;

/** Checks each day's published result against the oracle, at once or when the cluster is down. */
final class Checks {
  private record Answer(RuleOracles oracle, PairTally tally) {}

  private final BenchPlan plan;
  private final Consumer<String> progress;
  private final List<Total> unchecked = new ArrayList<>();
  private final List<Exactness> exactnessByDay = new ArrayList<>();
  private MatchSettings settings = MatchSettings.DEFAULT;
  private double firstOracleSeconds;

  Checks(BenchPlan plan, Consumer<String> progress) {
    this.plan = plan;
    this.progress = progress;
  }

  /** Takes the next day's run. Wrong pairs can be named only while the cluster can give them. */
  void add(ClusterClient client, long run) throws IOException, InterruptedException {
    settings = RunsClient.settingsOf(client.runs().get(run));
    PublishedPairs pairs = PublishedPairs.of(client, run, progress);
    switch (plan.check()) {
      case PAIRS -> {
        PairTally found = pairs.tally();
        Answer right = answerForNextDay();
        exactnessByDay.add(Exactness.of(right.oracle(), right.tally(), pairs, found));
      }
      case PAIRS_ORACLE_LAST -> unchecked.add(Total.of(pairs.tally()));
      case OWN_CHECKSUM -> {
        JsonNode summary = client.voters().get(Target.of("summary").with("run", run));
        unchecked.add(new Total(summary.path("pairs").asLong(), summary.path("checksum").asText()));
        Total total = unchecked.getLast();
        progress.accept(
            "It has %d pairs, with checksum %s.".formatted(total.pairs(), total.checksum()));
      }
    }
  }

  /** Makes the checks that were put off, and returns every day's exactness. */
  List<Exactness> finish() {
    for (Total found : unchecked) {
      exactnessByDay.add(Exactness.of(Total.of(answerForNextDay().tally()), found));
    }
    return exactnessByDay;
  }

  /** Those by which the cluster ran. */
  MatchSettings settings() {
    return settings;
  }

  double firstOracleSeconds() {
    return firstOracleSeconds;
  }

  private Answer answerForNextDay() {
    int day = exactnessByDay.size();
    progress.accept("Day " + day + ": asking the oracle.");
    var clock = new JoinClock(plan.input(), day);
    var oracle = RuleOracles.of(clock.batches(), settings);
    var answer = new Answer(oracle, oracle.tally());
    if (day == 0) {
      firstOracleSeconds = clock.seconds();
    }
    return answer;
  }
}
