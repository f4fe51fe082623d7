package nearjoin.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.error.NearjoinException;
import nearjoin.history.CheckService;
import nearjoin.history.Edit;
import nearjoin.join.CheckResult;
import nearjoin.records.tokens.ValidRecord;

/** Checks unsaved records as the HTTP API does. */
record DirectChecks(SimulatedCluster cluster) implements CheckService {
  @Override
  public CheckService.Answer check(String office, Edit unsaved) throws InterruptedException {
    byte[] fields = ValidRecord.parse(unsaved.json().getBytes(UTF_8)).fields();
    CheckResult result = cluster.ask(office, node -> node.check(List.of(fields)));
    CheckResult.Answer answer = result.answers().getFirst();
    assertThat(answer.missing())
        .as("failures that are bugs")
        .noneMatch(it -> it.reason().contains("java.lang."));
    return new CheckService.Answer(
        result.run(),
        result.complete() ? Optional.empty() : cutoffsOf(result.run()),
        result.behind().stream()
            .filter(_ -> !result.complete())
            .collect(Collectors.toMap(CheckResult.Behind::office, CheckResult.Behind::cutoff)),
        answer.partners().stream()
            .map(
                it ->
                    new CheckService.Partner(
                        it.rule(), it.office(), it.id(), it.score().overlap(), it.score().union()))
            .toList(),
        answer.compared(),
        answer.cut(),
        answer.missing().stream()
            .map(it -> List.of(it.rule(), Objects.requireNonNullElse(it.office(), "")))
            .collect(Collectors.toSet()));
  }

  /** A run that fails forgets them. */
  private Optional<Map<String, Long>> cutoffsOf(long run) throws InterruptedException {
    for (String voter : cluster.direct().voters()) {
      try {
        Optional<Map<String, Long>> cutoffs =
            cluster.ask(
                voter,
                node ->
                    node.runLog()
                        .filter(RunLog::leads)
                        .flatMap(log -> log.read(state -> state.runs().find(run)))
                        .map(DirectService::cutoffs));
        if (cutoffs.filter(it -> !it.isEmpty()).isPresent()) {
          return cutoffs;
        }
      } catch (NearjoinException _) {
        // Another may lead.
      }
    }
    return Optional.empty();
  }
}
