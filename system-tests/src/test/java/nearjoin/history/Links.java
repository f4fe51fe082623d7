package nearjoin.history;

import static nearjoin.history.Violation.Kind.LOST_LINK;
import static nearjoin.history.Violation.Kind.NOT_ERASED;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import nearjoin.client.Target;

/** The links that were asked for, and the lists of them that were read. Thread-safe. */
final class Links {
  private static final long NEVER = Long.MAX_VALUE;

  /** Two records, the lesser name first. */
  record Ends(String first, String second) {
    static Ends of(String one, String other) {
      return one.compareTo(other) < 0 ? new Ends(one, other) : new Ends(other, one);
    }

    boolean hasAnyOf(Set<String> records) {
      return records.contains(first) || records.contains(second);
    }

    boolean touches(String office) {
      return Pair.officeOf(first).equals(office) || Pair.officeOf(second).equals(office);
    }

    Target at(String path) {
      return Target.of(path)
          .with("office_a", Pair.officeOf(first))
          .with("id_a", Pair.idOf(first))
          .with("office_b", Pair.officeOf(second))
          .with("id_b", Pair.idOf(second));
    }

    boolean areIn(Set<String> records) {
      return records.contains(first) && records.contains(second);
    }
  }

  /**
   * The history's moments in the life of a link, which is added once and withdrawn at most once.
   */
  static final class Life {
    final long sent;
    final long newestSeenBefore;
    volatile long saved = NEVER;
    volatile long withdrawalSent = NEVER;
    volatile long newestSeenBeforeWithdrawal = NEVER;
    volatile long withdrawn = NEVER;

    Life(long sent, long newestSeenBefore) {
      this.sent = sent;
      this.newestSeenBefore = newestSeenBefore;
    }

    void withdraw(History history, Clients.Call<?> call) throws InterruptedException {
      newestSeenBeforeWithdrawal = history.newestSeen();
      withdrawalSent = history.moment();
      var _ = call.make();
      withdrawn = history.moment();
    }

    boolean stands() {
      return saved != NEVER && withdrawalSent == NEVER;
    }

    boolean isSurelyIn(RightRuns.Run run) {
      return saved < run.askedAt() && newestSeenBeforeWithdrawal >= run.number();
    }

    boolean isPerhapsIn(RightRuns.Run run) {
      return newestSeenBefore < run.number() && withdrawn > run.askedAt();
    }
  }

  /** A list of all links, with the moments of its question and its answer. */
  record Listing(String voter, long asked, long answered, History.Erased erased, Set<Ends> links) {}

  final Map<Ends, Life> lives = new ConcurrentHashMap<>();
  final List<Listing> listings = new CopyOnWriteArrayList<>();

  List<Violation> check() {
    List<Violation> violations = new ArrayList<>();
    for (Listing list : listings) {
      lives.forEach(
          (ends, life) -> {
            if (life.saved < list.asked()
                && life.withdrawalSent > list.answered()
                && !ends.hasAnyOf(list.erased().perhaps())
                && !list.links().contains(ends)) {
              violations.add(new Violation(LOST_LINK, list.voter() + " lacks " + ends));
            }
          });
      for (Ends ends : list.links()) {
        Life life = lives.get(ends);
        if (life == null || life.sent > list.answered() || life.withdrawn < list.asked()) {
          violations.add(new Violation(LOST_LINK, list.voter() + " should not list " + ends));
        } else if (ends.hasAnyOf(list.erased().surely())) {
          violations.add(new Violation(NOT_ERASED, list.voter() + " lists " + ends));
        }
      }
    }
    return violations;
  }
}
