package nearjoin.join.signatures.owner;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import nearjoin.join.signatures.messages.Assignment;
import nearjoin.join.signatures.messages.BatchRequest;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.join.signatures.standby.Commits;

/**
 * Bounds the part of a night that a head has asked for and its standby lacks, since the offices
 * would send that again if the head were lost. It counts an office until its first page is copied.
 * Later pages come slowly enough to be copied as they arrive. For the cell's thread.
 *
 * <pre>
 * ASKED      the cell takes a page                ARRIVED
 * ASKED      the office is away or silent         gone
 * ARRIVED    a commit                             COMMITTED
 * COMMITTED  a standby has that commit            gone
 * </pre>
 */
final class FetchWindow {
  /** An office's other bytes in a night weigh as much as so many signatures. */
  private static final long FIXED_WRITES = 300;

  /** About the most that one batch holds. */
  private static final long PAGE_WRITES = 300_000;

  /** A standby gets so long, and twice the time that the page took, before it is passed over. */
  private static final int COPY_TICKS = 2;

  private enum Stage {
    ASKED,
    ARRIVED,
    COMMITTED
  }

  private static final class Fetch {
    final long askedNanos = System.nanoTime();
    final long writes;
    final long from;
    Stage stage = Stage.ASKED;
    long commit;
    long dueNanos;

    Fetch(long writes, long from) {
      this.writes = writes;
      this.from = from;
    }
  }

  private final SignatureContext node;
  private final Plan plan;
  private final Commits commits;
  private final Map<String, Fetch> open = new HashMap<>();
  private long mostWrites;
  private long openWrites;
  private boolean isBinding;

  FetchWindow(SignatureContext node, Plan plan, Commits commits) {
    this.node = node;
    this.plan = plan;
    this.commits = commits;
  }

  /** A cell that gets a small share of all signatures puts little at risk. */
  void follow(Assignment assignment) {
    long writes =
        assignment.offices().values().stream().mapToLong(it -> it.writes() + FIXED_WRITES).sum();
    mostWrites =
        (long)
            (plan.copiesOfARecord()
                / plan.share(assignment.cell())
                * writes
                / BatchRequest.PARTS_OF_A_NIGHT);
  }

  /**
   * Comes before each round of {@link #admits}.
   *
   * @param headOf how far the cell has followed an office's chain
   * @param isExpected whether an office is still answering a request for batches
   */
  void update(ToLongFunction<String> headOf, Predicate<String> isExpected) {
    open.forEach(
        (office, it) -> {
          if (it.stage == Stage.ASKED && headOf.applyAsLong(office) != it.from) {
            it.stage = Stage.ARRIVED;
          }
        });
    long copied = commits.copied();
    open.entrySet()
        .removeIf(it -> it.getValue().stage == Stage.ASKED && !isExpected.test(it.getKey()));
    open.values().removeIf(it -> it.stage == Stage.COMMITTED && it.commit <= copied);
    openWrites = open.values().stream().mapToLong(it -> it.writes).sum();
    isBinding =
        commits.isFollowed()
            && open.values().stream()
                .noneMatch(
                    it -> it.stage == Stage.COMMITTED && System.nanoTime() - it.dueNanos > 0);
  }

  /** If so, the office must be asked now. */
  boolean admits(String office, Assignment.Owed owed, long from) {
    long writes = Math.min(owed.writes(), PAGE_WRITES);
    if (!isBinding || writes == 0) {
      return true;
    } else if (openWrites > 0 && openWrites + writes > mostWrites) {
      return false;
    }
    open.put(office, new Fetch(writes, from));
    openWrites += writes;
    return true;
  }

  /** Such an office is asked for one batch at a time. */
  boolean isFilledBy(Assignment.Owed owed) {
    return isBinding && Math.min(owed.writes(), PAGE_WRITES) > mostWrites;
  }

  /** Whether a commit would free most of the window. */
  boolean isWorthACommit() {
    long arrived = writesAt(Stage.ARRIVED);
    return arrived > 0 && arrived >= 2 * writesAt(Stage.ASKED);
  }

  void noteCommit(long number) {
    long now = System.nanoTime();
    for (Fetch fetch : open.values()) {
      if (fetch.stage == Stage.ARRIVED) {
        fetch.stage = Stage.COMMITTED;
        fetch.commit = number;
        fetch.dueNanos = now + node.ticks(COPY_TICKS).toNanos() + 2 * (now - fetch.askedNanos);
      }
    }
  }

  /** Whether offices wait for a commit to be copied. */
  boolean awaitsCopy() {
    return writesAt(Stage.COMMITTED) > 0;
  }

  private long writesAt(Stage stage) {
    return open.values().stream().filter(it -> it.stage == stage).mapToLong(it -> it.writes).sum();
  }
}
