package nearjoin.net.transport;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A question and its answer in one packet each. That is for messages so small that TCP and TLS
 * would cost several times their size. Packets may be lost, repeated or forged, so the user
 * authenticates them, and falls back on a call.
 */
public interface Datagrams {
  /** Answers one packet, on a virtual thread of its own. */
  interface Handler {
    Answer answer(byte[] question) throws InterruptedException;
  }

  /**
   * To a stranger, send no more bytes than came, or this node could be aimed at a third party.
   *
   * @param peer the office that has proved to have asked, or null
   */
  record Answer(@Nullable String peer, byte[] bytes) {}

  /** When the certificate ends with which a peer is connected. Empty if it is not connected. */
  Optional<Instant> certificateExpiry(String peer);

  /** Returns false if the port cannot be had. */
  boolean serve(String phase, Handler handler);

  /**
   * Sends one packet, and returns what the reader makes of the first answer that it accepts. Empty
   * if none comes in time. One at a time for each peer.
   */
  <T> Optional<T> exchange(
      String peer,
      String phase,
      byte[] question,
      Duration wait,
      Function<byte[], Optional<T>> reader)
      throws InterruptedException;
}
