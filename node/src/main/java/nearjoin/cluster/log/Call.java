package nearjoin.cluster.log;

import java.time.Duration;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;

/**
 * A control route with the types of its question and answer. Ids 1 to 9 belong to the run log, 10
 * to 29 to the coordinator, and 30 to 63 to the node.
 */
public record Call<Q, A>(Route route, Class<Q> question, Class<A> answer) {

  public Call(int id, String phase, Class<Q> question, Class<A> answer) {
    this(new Route(id, phase), question, answer);
  }

  /** Stands in for a question or an answer that has no content. */
  public enum Nothing {
    NOTHING
  }

  /** Answers one question. */
  public interface Answerer<Q, A> {
    A answer(String caller, Q question) throws InterruptedException;
  }

  public A ask(Transport transport, String peer, Q asked, Duration patience)
      throws InterruptedException {
    return ControlCodec.decode(
        transport.call(peer, route, ControlCodec.encode(asked), patience), answer);
  }

  public void serve(Transport transport, Answerer<Q, A> answerer) {
    transport.serve(route, (caller, bytes) -> handle(caller, bytes, answerer));
  }

  byte[] handle(String caller, byte[] bytes, Answerer<Q, A> answerer) throws InterruptedException {
    return ControlCodec.encode(answerer.answer(caller, ControlCodec.decode(bytes, question)));
  }
}
