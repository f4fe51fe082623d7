package nearjoin.join.signatures.lookup;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.RecordChecks;
import nearjoin.join.shared.Packing;
import nearjoin.join.signatures.runtime.SignatureContext;
import org.jspecify.annotations.Nullable;

/** A node's copy of its {@link Basis}. It asks the voters only when a check gives it cause. */
final class KnownBasis {
  /**
   * Holders tell of newer runs, and the roster of voters that have gone back. This is in case
   * neither does.
   */
  private static final int LASTS_TICKS = 600;

  /** Less than the silence after which a holder loses its cell. */
  private static final int HOLDER_TICKS = 5;

  /**
   * @param endedUpTo see {@link JoinedRun#endedUpTo}
   * @param answered whether a voter answered when they were last asked
   */
  record Known(
      Basis basis, long digest, long endedUpTo, long askedNanos, long epoch, boolean answered) {}

  private final SignatureContext node;
  private final RecordChecks.Context cluster;
  private final BriefCalls calls;
  private final AtomicReference<@Nullable Known> known = new AtomicReference<>();

  KnownBasis(SignatureContext node, RecordChecks.Context cluster, BriefCalls calls) {
    this.node = node;
    this.cluster = cluster;
    this.calls = calls;
  }

  Known get() throws InterruptedException {
    return noOlderThan(LASTS_TICKS);
  }

  /**
   * For a holder, which may have lost its cell while it was away. If no voter can tell, it is the
   * greatest number, so that the asker turns to them itself.
   */
  long newestRun() throws InterruptedException {
    try {
      Known now = noOlderThan(HOLDER_TICKS);
      return now.answered() ? now.basis().run() : Long.MAX_VALUE;
    } catch (NearjoinException _) {
      return Long.MAX_VALUE;
    }
  }

  private Known noOlderThan(int ticks) throws InterruptedException {
    Known last = known.get();
    return last != null
            && last.epoch() == cluster.rosterEpoch()
            && System.nanoTime() - last.askedNanos() < node.ticks(ticks).toNanos()
        ? last
        : refresh();
  }

  /** If no voter answers, it keeps what it has. Answers are then still exact as of that run. */
  Known refresh() throws InterruptedException {
    Known last = known.get();
    Known next;
    try {
      next = fetch(last);
    } catch (NearjoinException e) {
      if (last == null
          || last.epoch() != cluster.rosterEpoch()
          || e.code() == ErrorCode.NOT_FOUND) {
        known.compareAndSet(last, null);
        throw e;
      }
      next =
          new Known(
              last.basis(),
              last.digest(),
              last.endedUpTo(),
              System.nanoTime(),
              last.epoch(),
              false);
    }
    known.compareAndSet(last, next);
    return next;
  }

  private Known fetch(@Nullable Known last) throws InterruptedException {
    long now = System.nanoTime();
    long epoch = cluster.rosterEpoch();
    List<String> voters = new ArrayList<>(cluster.voters());
    int own = voters.indexOf(calls.self());
    Collections.rotate(voters, own >= 0 ? -own : calls.self().hashCode());
    byte[] request = BasisService.request(last == null ? 0 : last.digest(), "");
    ByteReader in = new ByteReader(calls.callAny(voters, LookupRoutes.BASIS, request).answer());
    long endedUpTo = in.number();
    if (!in.flag() && last != null) {
      return new Known(last.basis(), last.digest(), endedUpTo, now, epoch, true);
    }
    long digest = in.fixed(Long.BYTES);
    return new Known(
        Basis.read(Packing.unpack(true, in.bytes())), digest, endedUpTo, now, epoch, true);
  }
}
