package nearjoin.server.node.office;

import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import nearjoin.cluster.witness.WitnessClient;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.records.store.BranchPosition;
import nearjoin.server.node.credentials.CredentialCopy;
import nearjoin.server.node.membership.KnownRoster;
import org.jspecify.annotations.Nullable;

/** This office as its {@link WitnessClient} sees it. */
final class WitnessedOffice implements WitnessClient.Office {
  private final Timing timing;
  private final WriteGate gate;
  private final KnownRoster roster;
  private final CredentialCopy credentials;
  private final Supplier<Witnessing> witnessing;
  private final Runnable onAnswer;
  private final Map<String, Integer> credentialTags = new ConcurrentHashMap<>();

  WitnessedOffice(
      Timing timing,
      WriteGate gate,
      KnownRoster roster,
      CredentialCopy credentials,
      Supplier<Witnessing> witnessing,
      Runnable onAnswer) {
    this.timing = timing;
    this.gate = gate;
    this.roster = roster;
    this.credentials = credentials;
    this.witnessing = witnessing;
    this.onAnswer = onAnswer;
  }

  /** Only a check-in shows that the roster on this disk, and so the panel, is not an old one. */
  @Override
  public WitnessClient.@Nullable Task task() {
    BranchPosition head = gate.headToWitness();
    Witnessing now = witnessing.get();
    return now.kind() == Witnessing.Kind.PANEL
            && head.sequence() > 0
            && gate.state() instanceof GateState.Open
            && gate.witnessCheck().whyNoWrites(now.panel()).isEmpty()
        ? new WitnessClient.Task(head, now.panel(), now.roster().version())
        : null;
  }

  @Override
  public boolean isStillOpen() throws InterruptedException {
    boolean open = gate.isStillOpen(timing.patience().dividedBy(30));
    if (!open) {
      onAnswer.run();
    }
    return open;
  }

  @Override
  public void requireAddress(String witness, long claimant) throws InterruptedException {
    if (claimant != gate.witnessCheck().process()) {
      try {
        gate.requireAddress(witness);
      } finally {
        onAnswer.run();
      }
    }
  }

  @Override
  public void requireHistory(List<BranchPosition> positions) {
    try {
      gate.requireWitnessed(positions);
    } finally {
      onAnswer.run();
    }
  }

  /** It asks the voters for their copies, which takes no leader. */
  @Override
  public void replaceRoster(long version) throws InterruptedException {
    gate.checkInSoon();
    if (roster.get().version() == version) {
      roster.refresh();
    }
    onAnswer.run();
    if (roster.get().version() == version) {
      throw new NearjoinException(ErrorCode.NOT_READY, "No voter has a later roster.");
    }
  }

  @Override
  public void noteFailure(NearjoinException failure) {
    if (failure.code() == ErrorCode.UNREACHABLE) {
      roster.refreshSoon();
    } else if (failure.code() == ErrorCode.NOT_READY) {
      gate.checkInSoon();
    }
  }

  /** A voter that lags may show an old tag for long, which is worth only one fetch. */
  @Override
  public void noteHeld(String witness, OptionalInt tag) throws InterruptedException {
    onAnswer.run();
    if (tag.isPresent()) {
      Integer before = credentialTags.put(witness, tag.getAsInt());
      if (tag.getAsInt() == credentials.tag()) {
        credentials.noteSame();
      } else if (before == null || before != tag.getAsInt()) {
        credentials.compare(tag.getAsInt());
      }
    }
  }
}
