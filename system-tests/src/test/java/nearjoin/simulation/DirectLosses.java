package nearjoin.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.history.LossService;
import nearjoin.records.store.Change;
import nearjoin.records.tokens.ValidRecord;

/** Writes and losses, as the HTTP API calls the nodes for them. */
record DirectLosses(SimulatedCluster cluster) implements LossService {
  @Override
  public long create(String office, String id) throws InterruptedException {
    byte[] fields = "{\"text\":\"%s\"}".formatted(id).getBytes(UTF_8);
    List<Change> change = List.of(Change.put(ValidRecord.parse(id, fields)));
    return cluster.ask(
        office,
        node -> {
          DirectService.requireTakesWrites(node);
          long sequence = node.store().write(change).getFirst().sequence();
          node.awaitReported();
          return sequence;
        });
  }

  @Override
  public Optional<Loss> acceptLoss(String office, String reason) throws InterruptedException {
    try {
      return Optional.of(
          loss(cluster.direct().askNextVoter(node -> node.control().acceptLoss(office, reason))));
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.BAD_INPUT) {
        return Optional.empty();
      }
      throw e;
    }
  }

  @Override
  public List<Loss> lossesOf(long run) throws InterruptedException {
    RunReport report =
        cluster.direct().askNextVoter(node -> node.control().watchRun(run, Duration.ZERO)).report();
    if (!report.finished()) {
      throw new NearjoinException(ErrorCode.NOT_READY, "This voter lags.");
    }
    return report.facts().losses().stream().map(DirectLosses::loss).toList();
  }

  @Override
  public void setWitnesses(int needed) throws InterruptedException {
    cluster
        .direct()
        .askNextVoter(node -> node.control().changeSettings(old -> old.withWitnesses(needed)));
  }

  private static Loss loss(AcceptedLoss loss) {
    return new Loss(
        loss.office(), loss.incarnation(), loss.survivingSequence(), loss.loggedSequence());
  }
}
