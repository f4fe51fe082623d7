package nearjoin.join.postings.office;

import java.io.IOException;
import java.util.concurrent.locks.ReentrantLock;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.postings.messages.Envelope;
import nearjoin.join.postings.messages.JoinContext;
import nearjoin.join.postings.messages.JoinRoutes;
import nearjoin.join.postings.order.TokenOrder;
import nearjoin.net.transport.Route;
import org.jspecify.annotations.Nullable;

/** Serves an office's routes. Every request and every answer carries the token order's digest. */
public final class OfficeService implements AutoCloseable {
  private interface Step {
    void answer(OfficeRun run, Envelope envelope, ByteReader request, ByteWriter answer)
        throws IOException;
  }

  private interface ShardStep {
    void answer(ShardSession session, ByteReader request, ByteWriter answer) throws IOException;
  }

  private final JoinContext node;
  private final ReentrantLock preparing = new ReentrantLock();
  private @Nullable OfficeRun current;

  public OfficeService(JoinContext node) {
    this.node = node;
    node.transport().serve(JoinRoutes.SAMPLE, new Sampler(node));
    serveShard(JoinRoutes.CENSUS, ShardSession::census);
    serveShard(JoinRoutes.GUESTS, ShardSession::revealGuests);
    serveShard(JoinRoutes.PUSH, ShardSession::host);
    serveShard(JoinRoutes.LEADS, ShardSession::refine);
    serveShard(JoinRoutes.SKETCHES, ShardSession::refine);
    serveShard(JoinRoutes.NAMES, ShardSession::name);
    serveShard(JoinRoutes.WIDE, ShardSession::revealWide);
    serve(JoinRoutes.STATEMENT, (run, _, _, answer) -> run.statement().write(answer));
  }

  /** Lets go of the index, whose files are about to be deleted. No answer may be under way. */
  public void forget() {
    become(null);
  }

  @Override
  public void close() {
    become(null);
  }

  private void serveShard(Route route, ShardStep step) {
    serve(route, (run, envelope, in, out) -> step.answer(run.session(envelope), in, out));
  }

  private void serve(Route route, Step step) {
    node.transport()
        .serve(
            route,
            (caller, bytes) -> node.gate().run(() -> answer(step, caller, new ByteReader(bytes))));
  }

  private byte[] answer(Step step, String caller, ByteReader request)
      throws IOException, InterruptedException {
    Envelope envelope = Envelope.read(request);
    OfficeRun run = prepare(envelope, caller);
    run.order().requireDigest(envelope.orderDigest());
    ByteWriter answer = new ByteWriter().fixed(run.order().digest(), Long.BYTES);
    if (envelope.init() != null) {
      // Only a new session can be on another index than the last answer was.
      answer.fixed(run.build(), Integer.BYTES);
    }
    return node.cores()
        .compute(
            () -> {
              step.answer(run, envelope, request, answer);
              return answer.toBytes();
            });
  }

  /** The first owner to ask starts the index, and the others wait for it. */
  private OfficeRun prepare(Envelope envelope, String caller)
      throws IOException, InterruptedException {
    preparing.lockInterruptibly();
    try {
      node.workspace().enter(envelope.generation());
      OfficeRun run = current();
      if (run != null && run.generation().number() == envelope.generation().number()) {
        run.requirePlanOf(envelope);
        return run;
      }
      Envelope.SessionInit init = envelope.init();
      if (init == null) {
        throw OfficeRun.notInitialised();
      }
      TokenOrder order = node.orders().get(envelope.orderDigest(), init.orderSource(), caller);
      return node.cores()
          .compute(
              () -> {
                OfficeRun next = new OfficeRun(node, envelope.generation(), order, init.plan());
                become(next);
                return next;
              });
    } finally {
      preparing.unlock();
    }
  }

  private synchronized @Nullable OfficeRun current() {
    return current;
  }

  private synchronized void become(@Nullable OfficeRun next) {
    OfficeRun previous = current;
    current = next;
    if (previous != null) {
      previous.close();
    }
  }
}
