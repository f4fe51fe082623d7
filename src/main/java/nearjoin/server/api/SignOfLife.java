package nearjoin.server.api;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The last time at which a request's client is known not to have given it up. At first that is its
 * arrival. Once more has been read since some moment than sockets hold, the client was still
 * sending then. So a long upload is not refused for a write that came beside its start.
 */
final class SignOfLife {
  private record Progress(long nanos, long bytes) {}

  private final Request request;
  private final Deque<Progress> unproven = new ArrayDeque<>();
  private long nanos;

  SignOfLife(Request request) {
    this.request = request;
    nanos = request.arrivalNanos();
  }

  synchronized long nanos() {
    Progress now = new Progress(System.nanoTime(), request.bytesReceived());
    unproven.addLast(now);
    while (now.bytes - unproven.getFirst().bytes > GuardedWrite.HELD_BACK_BYTES) {
      nanos = unproven.removeFirst().nanos;
    }
    return nanos;
  }
}
