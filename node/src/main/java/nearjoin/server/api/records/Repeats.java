package nearjoin.server.api.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import nearjoin.common.codec.Hashes;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;

/**
 * The answers to the last writes that were saved, so that the repeat of one gets the same answer
 * and changes nothing. A write is named by its fencing token, or by its idempotency key. Memory is
 * enough, since a token that is forgotten is refused. Thread-safe.
 */
final class Repeats {
  private static final long MOST_BYTES = 3 << 20;
  private static final int ENTRY_BYTES = 160;

  private final LinkedHashMap<Long, Answer> byName = new LinkedHashMap<>();
  private final Map<Long, CountDownLatch> underWay = new ConcurrentHashMap<>();
  private long bytes;

  /** {@code content} is a digest of what the write asked for. */
  record Answer(long content, Response response) {}

  /** Saves a write whose body has been read. */
  interface Write {
    Response save() throws InterruptedException;
  }

  static Optional<Long> tokenOf(Request request) {
    return request.number("fencing_token");
  }

  static List<Long> namesOf(Request request) {
    Optional<Long> key =
        request
            .idempotencyKey()
            .map(it -> Hashes.digest((request.caller().name() + "\n" + it).getBytes(UTF_8)));
    return Stream.concat(tokenOf(request).stream(), key.stream()).toList();
  }

  /** Equal writes take turns, so that a repeat does not lose to its first try. */
  Response once(List<Long> names, long content, Write write) throws InterruptedException {
    if (names.isEmpty()) {
      return write.save();
    }
    CountDownLatch turn = new CountDownLatch(1);
    for (CountDownLatch other; (other = underWay.putIfAbsent(content, turn)) != null; ) {
      other.await();
    }
    try {
      for (long name : names) {
        Optional<Answer> first = find(name).filter(it -> it.content() == content);
        if (first.isPresent()) {
          return first.get().response();
        }
      }
      Answer answer = new Answer(content, write.save());
      names.forEach(name -> remember(name, answer));
      return answer.response();
    } finally {
      underWay.remove(content);
      turn.countDown();
    }
  }

  synchronized Optional<Answer> find(long name) {
    return Optional.ofNullable(byName.get(name));
  }

  /** It keeps no refusal, which a repeat may overcome. */
  synchronized void remember(long name, Answer answer) {
    if (answer.response().status() == 200) {
      Answer replaced = byName.put(name, answer);
      bytes += bytesOf(answer) - (replaced == null ? 0 : bytesOf(replaced));
      while (bytes > MOST_BYTES) {
        bytes -= bytesOf(byName.pollFirstEntry().getValue());
      }
    }
  }

  private static long bytesOf(Answer answer) {
    return ENTRY_BYTES + answer.response().length();
  }
}
