package nearjoin.net.transport;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Function;
import nearjoin.common.error.NearjoinException;

/**
 * Datagrams as calls whose caller is not told. So a {@link MemoryNetwork} loses, repeats and delays
 * them by its seed, and delivers those that a cut held up long after their time.
 */
public record MemoryDatagrams(Transport transport) implements Datagrams {
  private static final Route ROUTE = new Route(144, "positions");

  @Override
  public Optional<Instant> certificateExpiry(String peer) {
    return Optional.of(Instant.MAX);
  }

  @Override
  public boolean serve(String phase, Handler handler) {
    transport.serve(ROUTE, (_, question) -> handler.answer(question).bytes());
    return true;
  }

  @Override
  public <T> Optional<T> exchange(
      String peer,
      String phase,
      byte[] question,
      Duration wait,
      Function<byte[], Optional<T>> reader)
      throws InterruptedException {
    try {
      return reader.apply(transport.call(peer, ROUTE, question, wait));
    } catch (NearjoinException lost) {
      return Optional.empty();
    }
  }
}
