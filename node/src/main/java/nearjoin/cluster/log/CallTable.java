package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/** What the log keeps of clients' calls, to refuse a late attempt. See {@link ClientCall}. */
public final class CallTable {
  private static final int REMEMBERED_KEYS = 1000;

  /** Subjects share counters, which bounds the table. Sharing one costs only a second try. */
  private static final int COUNTERS = 128;

  private record Noted(@JsonProperty("key") long key, @JsonProperty("attempt") long attempt) {}

  /** The highest attempt of each call that had more than one, oldest first. */
  @JsonProperty("retries")
  private final List<Noted> retries = new ArrayList<>();

  @JsonProperty("changes")
  private final SortedMap<Integer, Long> changes = new TreeMap<>();

  boolean isReplaced(@Nullable Long key, long attempt) {
    return key != null
        && retries.stream().anyMatch(it -> it.key() == key && it.attempt() > attempt);
  }

  /** Rises whenever a client changes something that this entry might undo. */
  long changesLike(Entry entry) {
    return counterOf(entry).map(counter -> changes.getOrDefault(counter, 0L)).orElse(0L);
  }

  void note(Entry.NoteRetry retry) {
    if (!isReplaced(retry.key(), retry.attempt())) {
      retries.removeIf(noted -> noted.key() == retry.key());
      retries.add(new Noted(retry.key(), retry.attempt()));
      if (retries.size() > REMEMBERED_KEYS) {
        retries.removeFirst();
      }
    }
  }

  void requireTimely(Entry.ForClient asked) {
    if (isReplaced(asked.origin().key(), asked.origin().attempt())
        || changesLike(asked.change()) != asked.changesSeen()) {
      // This code has the sender check its client again, and repeat the entry if that still waits.
      throw new NearjoinException(ErrorCode.NOT_LEADER, "Another change came first.");
    }
  }

  void count(Entry change) {
    counterOf(change).ifPresent(counter -> changes.merge(counter, 1L, Long::sum));
  }

  private static Optional<Integer> counterOf(Entry entry) {
    String subject =
        switch (entry) {
          case Entry.PutMember put -> put.member().office();
          case Entry.Retire retire -> retire.office();
          case Entry.PutLink put -> put.ends().a().id();
          case Entry.AddCredential add -> add.added().credential().name();
          case Entry.RevokeCredential revoke -> revoke.name();
          // These have a condition of their own, or can undo nothing.
          case Entry.AppendVerdicts _,
              Entry.RequestRun _,
              Entry.Revoke _,
              Entry.NoteSeenRun _,
              Entry.ClaimErasure _,
              Entry.BoundErasure _,
              Entry.NoteRelease _ ->
              null;
          default -> "";
        };
    return Optional.ofNullable(subject).map(it -> Math.floorMod(it.hashCode(), COUNTERS));
  }
}
