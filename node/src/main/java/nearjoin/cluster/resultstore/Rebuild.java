package nearjoin.cluster.resultstore;

import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.UnaryOperator;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.results.query.Result;
import nearjoin.results.segment.Manifests;
import nearjoin.results.update.ResultUpdate;
import org.jspecify.annotations.Nullable;

/** Takes a voter through the {@link BuildStep}s. For one platform thread, which has the turn. */
final class Rebuild implements AutoCloseable {
  private final String leader;
  private final ResultFiles files;
  private final OpenResults results;
  private final UnaryOperator<String> stillWanted;
  private final SequencedMap<String, Result> byRule = new LinkedHashMap<>();
  private ResultUpdate.@Nullable Receiver receiver;

  /**
   * @param stillWanted throws for the digest of a base that must not come back to this disk
   */
  Rebuild(
      String leader, ResultFiles files, OpenResults results, UnaryOperator<String> stillWanted) {
    this.leader = leader;
    this.files = files;
    this.results = results;
    this.stillWanted = stillWanted;
  }

  void take(BuildStep step) throws InterruptedException {
    switch (step.kind()) {
      case PART -> receiverFor(step).apply(files.blobFrom(leader, step.digest()));
      case RULE -> finishRule(step);
      case FILE -> files.copyPaged(leader, step.digest());
      case RESULT -> finish(step.digest());
    }
  }

  @Override
  public void close() {
    if (receiver != null) {
      receiver.close();
      receiver = null;
    }
  }

  private ResultUpdate.Receiver receiverFor(BuildStep part) throws InterruptedException {
    if (receiver == null) {
      Result base =
          part.base().equals(Result.EMPTY.digest())
              ? Result.EMPTY
              : results.open(stillWanted.apply(part.base())).orElse(Result.EMPTY);
      receiver = new ResultUpdate.Receiver(base.ofRule(part.rule()), files.pages()::add);
    }
    return receiver;
  }

  private void finishRule(BuildStep step) {
    ResultUpdate.Receiver parts = Objects.requireNonNull(receiver, "an update has a part");
    byRule.put(step.rule(), step.digest().isEmpty() ? parts.finish() : parts.finish(step.digest()));
    close();
  }

  /** The manifest is saved last, since it stands for the whole result. */
  private void finish(String digest) throws InterruptedException {
    if (!byRule.isEmpty()) {
      Result built = Result.of(byRule);
      if (built.digest().equals(digest)) {
        results.add(built);
        return;
      }
    }
    byte[] manifest = files.blobFrom(leader, digest);
    for (String file : Manifests.decode(manifest).files()) {
      files.copyPaged(leader, file);
    }
    if (results.open(files.addBlob(manifest)).isEmpty()) {
      throw new NearjoinException(ErrorCode.NOT_READY, "No voter has all of the new result.");
    }
  }
}
