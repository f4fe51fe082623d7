package nearjoin.join.postings.office;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.postings.messages.Envelope;
import nearjoin.join.postings.messages.Generation;
import nearjoin.join.postings.messages.JoinContext;
import nearjoin.join.postings.messages.OfficeChecksums;
import nearjoin.join.postings.messages.OfficePlan;
import nearjoin.join.postings.order.TokenOrder;
import nearjoin.join.scratch.LostFile;
import nearjoin.join.scratch.MappedFiles;
import nearjoin.records.store.Position;
import nearjoin.records.store.Snapshot;

/** An office's part in one generation: its index, and a session for each shard's latest attempt. */
final class OfficeRun implements AutoCloseable {
  private static final String INDEX = "index";

  private record Attempt(int number, Envelope.SessionInit init, ShardSession session) {}

  private final JoinContext node;
  private final Generation generation;
  private final OfficePlan plan;
  private final Snapshot snapshot;
  private final MappedFiles mapped = new MappedFiles();
  private final StoredIndex stored;
  private final PrefixIndex index;
  private final Map<Integer, Attempt> attempts = new HashMap<>();

  OfficeRun(JoinContext node, Generation generation, TokenOrder order, OfficePlan plan)
      throws IOException {
    this.node = node;
    this.generation = generation;
    this.plan = plan;
    this.snapshot = node.snapshots().at(plan.cutoff());
    try {
      this.stored = openOrBuild(order);
      this.index = new PrefixIndex(order, stored);
    } catch (IOException | RuntimeException e) {
      mapped.close();
      throw e;
    }
  }

  Generation generation() {
    return generation;
  }

  int build() {
    return stored.build();
  }

  TokenOrder order() {
    return index.order();
  }

  /** Answers from another plan's index would lose pairs unseen. The leader takes a new number. */
  void requirePlanOf(Envelope envelope) {
    Envelope.SessionInit init = envelope.init();
    if (!generation.equals(envelope.generation()) || (init != null && !plan.equals(init.plan()))) {
      throw new NearjoinException(
          ErrorCode.STATE_LOST, "It has served another plan under this run's number.");
    }
  }

  synchronized ShardSession session(Envelope envelope) {
    int shard = envelope.shard();
    Envelope.SessionInit init = envelope.init();
    Attempt known = attempts.get(shard);
    if (known != null && known.number() > envelope.attempt()) {
      throw new NearjoinException(ErrorCode.SUPERSEDED, "Shard " + shard + " has a new owner.");
    }
    if (known != null
        && known.number() == envelope.attempt()
        && (init == null || init.equals(known.init()))) {
      return known.session();
    }
    if (init == null || shard >= order().shards()) {
      throw notInitialised();
    }
    PushedPostingStore guests =
        new PushedPostingStore(node.workspace(), generation, order(), shard);
    ShardSession session = new ShardSession(index, shard, init, guests);
    attempts.put(shard, new Attempt(envelope.attempt(), init, session));
    return session;
  }

  /** The last question of a pass, so it also vouches for the bytes behind all earlier answers. */
  OfficeChecksums statement() {
    requireIntact();
    return new OfficeChecksums(
        IntStream.range(0, order().shards()).mapToObj(index::tally).toList(), index.died());
  }

  private void requireIntact() {
    try {
      stored.requireIntact();
    } catch (LostFile e) {
      throw damaged(e);
    }
  }

  static NearjoinException notInitialised() {
    return new NearjoinException(
        ErrorCode.NOT_READY, "It has restarted, and must be initialised again.");
  }

  @Override
  public void close() {
    mapped.close();
  }

  /** A damaged index is not rebuilt in silence: answers from before a restart may rest on it. */
  private StoredIndex openOrBuild(TokenOrder order) throws IOException {
    Path folder = node.workspace().create(generation, INDEX);
    try {
      Optional<StoredIndex> built = StoredIndex.open(folder, order, plan.cutoff()::equals, mapped);
      return built.isPresent()
          ? built.get()
          : baseIndex(order).extend(folder, order, snapshot, plan, mapped);
    } catch (LostFile e) {
      throw damaged(e);
    }
  }

  private StoredIndex baseIndex(TokenOrder order) throws IOException {
    Path folder = node.workspace().path(generation.base(), INDEX);
    return plan.isFresh()
        ? StoredIndex.NOTHING
        : StoredIndex.open(folder, order, this::isBaseCutoff, mapped)
            .orElseThrow(() -> new LostFile(folder, "holds no index of the base run", null));
  }

  private boolean isBaseCutoff(Position indexed) {
    try {
      node.snapshots().at(indexed);
      return indexed.sequence() == plan.baseSequence();
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.RECORDS_LOST) {
        return false;
      }
      throw e;
    }
  }

  private static NearjoinException damaged(LostFile cause) {
    return new NearjoinException(
        ErrorCode.STATE_LOST, "Its index must be built anew: " + cause.getMessage() + ".", cause);
  }
}
