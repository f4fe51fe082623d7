package nearjoin.join.signatures.lookup;

import com.carrotsearch.hppc.LongArrayList;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.common.concurrent.Parallel;
import nearjoin.join.signatures.leader.LoggedRule;
import nearjoin.join.signatures.lookup.index.Query;
import nearjoin.join.signatures.lookup.index.RankMatrix;
import nearjoin.join.signatures.lookup.index.RowFile;
import nearjoin.join.signatures.plan.Signer;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.join.signatures.signature.PairFilter;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.store.Position;
import nearjoin.records.store.Snapshot;
import nearjoin.records.store.Snapshots;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;
import org.jspecify.annotations.Nullable;

/**
 * The signatures of what an office has saved since its cutoff, under one rule. Each check first
 * signs what has come since the last. The newest lie on the heap, and the rest in mapped blocks.
 * Safe for many threads.
 */
final class RecentRecords {
  private static final int BLOCK_ROWS = 1 << 14;
  private static final int BLOCK_RANKS = 1 << 19;
  private static final int PARTS_AT_ONCE = 8;

  private record Signed(SignatureList signatures, LongArrayList sequences) {}

  private final SignatureContext node;
  private final Snapshots store;
  private final List<RankMatrix> blocks = new ArrayList<>();
  private final List<Arena> arenas = new ArrayList<>();
  private final LongArrayList sequences = new LongArrayList();
  private SignatureList newest = new SignatureList();
  private long basisDigest;
  private @Nullable Position reached;

  /**
   * The versions in doubt with a query, of which some may be dead.
   *
   * @param position the only one at which no live version is missing. Another check may have moved
   *     it past the one asked for
   */
  record Candidates(Position position, long[] versions) {}

  RecentRecords(SignatureContext node, Snapshots store) {
    this.store = store;
    this.node = node;
  }

  /** Takes the digest of the basis that the rule and the cutoff are from. */
  synchronized Candidates candidates(
      long digest, LoggedRule rule, Optional<Position> cutoff, Position now, Query query)
      throws InterruptedException {
    if (digest != basisDigest || reached == null || reached.incarnation() != now.incarnation()) {
      clear();
      // After a loss, the writes that follow the cutoff's number are not all that is new.
      cutoff.ifPresent(store::at);
    }
    Position before = reached;
    if (before == null || before.sequence() < now.sequence()) {
      // A failure leaves it to begin again.
      reached = null;
      sign(
          rule,
          Optional.ofNullable(before).or(() -> cutoff).map(Position::sequence).orElse(0L),
          now);
      reached = now;
      basisDigest = digest;
    }
    LongStream.Builder found = LongStream.builder();
    RankMatrix.Hits hits =
        (_, sequence) -> {
          found.add(sequence);
          return true;
        };
    try {
      blocks.forEach(block -> block.search(query, hits));
    } catch (InternalError unreadablePage) {
      clear();
      throw Parallel.explain(unreadablePage);
    }
    PairFilter filter = new PairFilter(query.threshold());
    SignatureList sought = query.asList();
    for (int i = 0; i < newest.count(); i++) {
      if (filter.inDoubt(sought, 0, newest, i)) {
        found.add(sequences.get(i));
      }
    }
    return new Candidates(Objects.requireNonNull(reached), found.build().toArray());
  }

  synchronized void clear() {
    reached = null;
    blocks.clear();
    arenas.forEach(Arena::close);
    arenas.clear();
    sequences.release();
    newest = new SignatureList();
  }

  /** After a bulk load there is much to sign, and every check of this office waits for it. */
  private void sign(LoggedRule rule, long after, Position now) throws InterruptedException {
    List<Snapshot.Part> parts = node.snapshots().at(now).partsAfter(after);
    for (int from = 0; from < parts.size(); from += PARTS_AT_ONCE) {
      List<Snapshot.Part> some = parts.subList(from, Math.min(parts.size(), from + PARTS_AT_ONCE));
      List<Signed> signed =
          some.size() == 1
              ? List.of(sign(rule, some.getFirst()))
              : ComputePool.apart(() -> some.parallelStream().map(it -> sign(rule, it)).toList());
      signed.forEach(this::add);
    }
  }

  private static Signed sign(LoggedRule rule, Snapshot.Part part) {
    Tokeniser tokeniser = new Tokeniser(rule.plan().settings());
    Signer signer = rule.plan().signer(rule.order());
    Signed signed = new Signed(new SignatureList(), new LongArrayList());
    part.scan(
        _ -> true,
        version -> {
          TokenSet tokens = tokeniser.tokenise(version.fields());
          if (tokens.size() > 0) {
            signer.sign(tokens, 0, signed.signatures());
            signed.sequences().add(version.sequence());
          }
        });
    return signed;
  }

  private void add(Signed signed) {
    for (int i = 0; i < signed.signatures().count(); i++) {
      newest.add(signed.signatures(), i);
      sequences.add(signed.sequences().get(i));
      if (newest.count() == BLOCK_ROWS || newest.start(newest.count()) >= BLOCK_RANKS) {
        seal();
      }
    }
  }

  @SuppressWarnings("MustBeClosedChecker") // Clearing closes it.
  private void seal() {
    Arena arena = Arena.ofShared();
    arenas.add(arena);
    RowFile.Rows rows =
        sink -> {
          for (int i = 0; i < newest.count(); i++) {
            sink.add(sequences.get(i), newest, i);
          }
        };
    blocks.add(new RankMatrix(node.folder(), arena, new RowFile(node.folder(), arena, rows)));
    newest.clear();
    sequences.clear();
  }
}
