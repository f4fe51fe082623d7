package nearjoin.records.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The branches of one log, oldest first. Compaction keeps them all. Thread-safe. */
final class BranchList {
  private final List<Branch> branches = new ArrayList<>();

  /** The new one takes the place of any that has no write: a crash may leave only its frame. */
  synchronized void add(Branch branch) {
    while (!branches.isEmpty() && branches.getLast().after() >= branch.after()) {
      branches.removeLast();
    }
    branches.add(branch);
  }

  synchronized List<Branch> all() {
    return List.copyOf(branches);
  }

  synchronized Optional<Branch> last() {
    return branches.isEmpty() ? Optional.empty() : Optional.of(branches.getLast());
  }

  /** The id of the branch in which this log took the write. */
  synchronized long of(long sequence) {
    for (Branch branch : branches.reversed()) {
      if (branch.after() < sequence) {
        return branch.id();
      }
    }
    return Branch.NONE;
  }

  /** A branch that would begin at the log's end, and keeps the doubts of one that it replaces. */
  synchronized Branch next(long id, Position end, long witnessed) {
    long least =
        last().filter(it -> it.after() == end.sequence()).map(Branch::witnessed).orElse(witnessed);
    return new Branch(
        id, of(end.sequence()), end.sequence(), end.runningHash(), Math.min(least, witnessed));
  }
}
