package nearjoin.server.api.results;

import java.util.Objects;
import java.util.OptionalLong;
import nearjoin.audit.Audits;
import nearjoin.audit.PublishedRun;
import nearjoin.audit.ResultPairs;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.node.Node;
import nearjoin.server.node.voter.PinnedResult;
import org.jspecify.annotations.Nullable;

/** The complete run that one audit reads. */
final class AuditedRun implements Audits.RunSource {
  private final Node node;
  private final OptionalLong wanted;
  private @Nullable RunReport opened;

  /** Null stands for the latest. */
  AuditedRun(Node node, @Nullable Long run) {
    this.node = node;
    wanted = run == null ? OptionalLong.empty() : OptionalLong.of(run);
  }

  @Override
  public PublishedRun open() throws InterruptedException {
    PinnedResult pinned = node.openResult(wanted);
    RunReport report = pinned.report();
    if (report.cutoffs().isEmpty()) {
      throw new NearjoinException(
          ErrorCode.NOT_FOUND, "The cutoffs of run " + report.run() + " are no longer kept.");
    }
    opened = report;
    return new PublishedRun(
        report.run(), report.settings(), report.cutoffs(), new ResultPairs(pinned.result()));
  }

  /** An erasure does not take its record from the office and from the results at one moment. */
  @Override
  public void requireUndisturbed() throws InterruptedException {
    RunReport before = Objects.requireNonNull(opened);
    // In this order, one that ends between the two looks has changed the result by the second.
    boolean erasing =
        node.runLog().orElseThrow().readConfirmed(state -> state.openErasures().any());
    RunReport now = node.openResult(OptionalLong.of(before.run())).report();
    if (erasing || !now.facts().digest().equals(before.facts().digest())) {
      throw new NearjoinException(
          ErrorCode.SUPERSEDED,
          "The audit found differences, but an erasure was under way, which may explain them. Complete every open erasure, and audit again.");
    }
  }
}
