package nearjoin.cluster.log.witnessing;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import nearjoin.cluster.history.LogMark;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.net.transport.Transport;

/** Tells members the log's mark, and remembers what became of that. Safe for many threads. */
final class Holders {

  private final Transport transport;
  private final Timing timing;
  private final Predicate<List<LogMark>> agrees;

  /** By member, the mark that it saved at the last call. Absent if that failed. */
  private final Map<String, LogMark> saved = new ConcurrentHashMap<>();

  private final Set<String> silent = ConcurrentHashMap.newKeySet();

  /**
   * @param agrees judges the other marks in each answer, even in a late one
   */
  Holders(Transport transport, Timing timing, Predicate<List<LogMark>> agrees) {
    this.transport = transport;
    this.timing = timing;
    this.agrees = agrees;
  }

  boolean isSilent(String member) {
    return silent.contains(member);
  }

  boolean holds(String member, LogMark mark) {
    return !isSilent(member) && saved.getOrDefault(member, LogMark.NONE).count() >= mark.count();
  }

  /**
   * Returns once the holders are enough, all calls have ended, or none has for a while. The calls
   * run on, so that a slow member has the mark too.
   *
   * @param holders gains each member that has saved the chain's last mark
   */
  void tell(
      Collection<String> members,
      List<LogMark> chain,
      Set<String> holders,
      Predicate<Set<String>> enough)
      throws InterruptedException {
    // Those that were silent the last time get less of it.
    Duration wait =
        members.stream().allMatch(this::isSilent) ? timing.slowLeader() : timing.witnessWait();
    BlockingQueue<String> ended = new LinkedBlockingQueue<>();
    for (String member : members) {
      Thread.startVirtualThread(
          () -> {
            try {
              call(member, chain);
            } finally {
              ended.add(member);
            }
          });
    }
    for (int open = members.size(); open > 0 && !enough.test(holders); open--) {
      String member = ended.poll(wait.toNanos(), NANOSECONDS);
      if (member == null) {
        members.stream().filter(it -> !holders.contains(it)).forEach(silent::add);
        return;
      } else if (holds(member, chain.getLast())) {
        holders.add(member);
      }
    }
  }

  /** Those that can save the chain's last mark, whatever others they hold. */
  Set<String> ableAmong(Collection<String> members, List<LogMark> chain)
      throws InterruptedException {
    return Parallel.askEachUntilQuiet(members, timing.witnessWait(), member -> send(member, chain))
        .answers()
        .keySet();
  }

  private List<LogMark> send(String member, List<LogMark> chain) throws InterruptedException {
    return MarkCalls.decode(
        transport.call(member, MarkCalls.HOLD, MarkCalls.encode(chain), timing.briefPatience()));
  }

  private void call(String member, List<LogMark> chain) {
    try {
      if (agrees.test(send(member, chain))) {
        saved.merge(member, chain.getLast(), (old, now) -> old.count() > now.count() ? old : now);
        silent.remove(member);
        return;
      }
    } catch (NearjoinException | InterruptedException _) {
      // It counts as absent.
    }
    saved.remove(member);
    silent.add(member);
  }
}
