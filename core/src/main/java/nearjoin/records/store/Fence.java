package nearjoin.records.store;

import com.carrotsearch.hppc.LongLongHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Keeps a write that its caller gave up from landing on a later one. A caller takes a fencing token
 * before it sends, and tokens rise. So a write that began after another was given up has the higher
 * token, and each record takes its writes only in the order of their tokens.
 *
 * <p>The log cannot show that order: a write that changes nothing is acknowledged too, and leaves
 * no trace there. Memory is enough, since a token that is forgotten is refused, and a caller who
 * still waits then takes another. Thread-safe.
 */
final class Fence {
  static final int MAX_OPEN_TOKENS = 10_000;

  /** As many as a table of 4 MB holds. */
  static final int MAX_REMEMBERED_IDS = 190_000;

  private final NavigableSet<Long> open = new TreeSet<>();

  /** By the hash of an id, the token of its last write, if a lower token was open then. */
  private LongLongHashMap lastWrites = new LongLongHashMap();

  /** It starts at random, so that no token from before a restart is open. */
  private long next = ThreadLocalRandom.current().nextLong(1L << 59);

  synchronized long issue() {
    if (open.size() == MAX_OPEN_TOKENS) {
      open.pollFirst();
    }
    open.add(next);
    return next++;
  }

  synchronized void release(long token) {
    if (open.remove(token) && open.isEmpty()) {
      lastWrites = new LongLongHashMap();
    }
  }

  /** Whether the changes may go ahead. */
  synchronized boolean admits(OptionalLong token, List<Change> changes) {
    return token.isEmpty()
        || (open.contains(token.getAsLong()) && !isOvertaken(token.getAsLong(), changes));
  }

  /** The changes count as written from now on. Without a token, they are the newest. */
  synchronized void note(OptionalLong given, List<Change> changes) {
    long token = given.orElseGet(() -> next++);
    for (Change change : changes) {
      if (open.lower(token) != null) {
        lastWrites.put(change.idHash(), token);
        if (lastWrites.size() > MAX_REMEMBERED_IDS) {
          forgetOlderHalf();
        }
      }
    }
  }

  private boolean isOvertaken(long token, List<Change> changes) {
    return !lastWrites.isEmpty()
        && changes.stream().anyMatch(change -> lastWrites.get(change.idHash()) > token);
  }

  /** The tokens that those writes would have stopped end with them. */
  private void forgetOlderHalf() {
    long[] tokens = lastWrites.values().toArray();
    Arrays.sort(tokens);
    long median = tokens[tokens.length / 2];
    open.headSet(median).clear();
    lastWrites.removeAll((long _, long token) -> token <= median);
  }
}
