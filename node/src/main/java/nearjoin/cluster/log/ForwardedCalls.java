package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.net.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Carries a {@link ClientCall} to the node that makes its change. The message may lie in that
 * node's socket for long, so the node asks back whether the client still waits.
 */
public final class ForwardedCalls {
  private static final Call<Long, Boolean> STILL_WANTED =
      new Call<>(156, "client-requests", Long.class, Boolean.class);

  private final Map<Long, ClientCall> open = new ConcurrentHashMap<>();

  /** Goes with a question that a client waits for. */
  public record Ticket(
      @JsonProperty("number") long number, @JsonProperty("origin") ClientCall.Origin origin) {}

  /** Puts a question to another node. */
  public interface Question<A> {
    /** The ticket is null on a thread that serves no client. */
    A put(@Nullable Ticket ticket) throws InterruptedException;
  }

  public ForwardedCalls(Transport members) {
    STILL_WANTED.serve(members, (_, number) -> isWanted(number));
  }

  /** The ticket holds until this returns. */
  public <A> A forward(Question<A> question) throws InterruptedException {
    ClientCall call = ClientCall.current().orElse(null);
    if (call == null) {
      return question.put(null);
    }
    call.requireClient();
    long number = ThreadLocalRandom.current().nextLong();
    open.put(number, call);
    try {
      return question.put(new Ticket(number, call.origin()));
    } finally {
      open.remove(number);
    }
  }

  /** Does the work as part of the call that the asker serves. */
  public static <A> A serve(
      Transport transport,
      Timing timing,
      String asker,
      @Nullable Ticket ticket,
      Retry.Request<A> work)
      throws InterruptedException {
    if (ticket == null) {
      return work.make();
    }
    ClientCall call =
        new ClientCall(ticket.origin(), () -> hasLeft(transport, timing, asker, ticket));
    try {
      return ScopedValue.where(ClientCall.CURRENT, call).call(work::make);
    } catch (ClientCall.GivenUp e) {
      throw new NearjoinException(ErrorCode.NOT_READY, String.valueOf(e.getMessage()), e);
    }
  }

  private static boolean hasLeft(Transport transport, Timing timing, String asker, Ticket ticket) {
    try {
      return !STILL_WANTED.ask(transport, asker, ticket.number(), timing.briefPatience());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return true;
    }
  }

  /** Within the map's lock, since the connection may serve another request once this has ended. */
  private boolean isWanted(long number) {
    AtomicBoolean wanted = new AtomicBoolean();
    open.computeIfPresent(
        number,
        (_, call) -> {
          wanted.set(!call.hasLeft());
          return call;
        });
    return wanted.get();
  }
}
