package nearjoin.records.store;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Compares a log with the positions that others know of its office. */
record History(LogReader reader) {
  /** Whether the log took the same writes up to there, in whatever incarnation. */
  boolean passes(BranchPosition position) {
    return passes(position.branch(), position.sequence(), position.position().runningHash());
  }

  /**
   * See {@link RecordStore#lastSurviving}. It walks back through the lost history, a branch at a
   * time, until it meets this one.
   */
  long lastCommon(
      BranchPosition lost, Collection<Branch> known, List<Position> earlier, long ownWitnessed) {
    return Math.min(lastShared(lost, known, earlier, ownWitnessed), lastBeforeAGap());
  }

  /**
   * A compacted log that was cut before its horizon lacks the versions that lost writes had ended.
   */
  private long lastBeforeAGap() {
    // The loss that ended an earlier incarnation has stated its gaps.
    int incarnation = reader.index().position().incarnation();
    if (reader.log().generation() > 0 && reader.index().horizon().equals(Positions.START)) {
      long last = 0;
      for (int number = 0; number < reader.index().blockCount(); number++) {
        Block block = reader.block(number);
        for (Block.Entry entry : block.entries()) {
          if (entry.sequence() > last + 1 && block.end().incarnation() == incarnation) {
            return last;
          }
          last = entry.sequence();
        }
      }
    }
    return Long.MAX_VALUE;
  }

  private long lastShared(
      BranchPosition lost, Collection<Branch> known, List<Position> earlier, long ownWitnessed) {
    List<Branch> own = reader.index().branches().all();
    Map<Long, Branch> unvisited = new HashMap<>();
    known.forEach(branch -> unvisited.put(branch.id(), branch));
    own.forEach(branch -> unvisited.put(branch.id(), branch));
    long id = lost.branch();
    long end = lost.sequence();
    long hash = lost.position().runningHash();
    long witnessed = end;
    while (!passes(id, end, hash)) {
      Branch branch = unvisited.remove(id);
      if (branch == null) {
        return lastHeld(earlier, lost.incarnation(), end);
      }
      // One process wrote the branch, so the shorter copy of it is the start of the longer. If this
      // log's is not shorter and still differs, the process was resumed, nobody knows from where.
      long sure = sureEnd(branch, own, ownWitnessed);
      if (sure < end && Math.min(sure, witnessed) > branch.after()) {
        return Math.min(sure, witnessed);
      }
      id = branch.parent();
      end = branch.after();
      hash = branch.afterHash();
      witnessed = branch.witnessed();
    }
    return end;
  }

  private long lastHeld(List<Position> positions, int incarnation, long upTo) {
    return positions.stream()
        .filter(it -> it.incarnation() == incarnation && it.sequence() <= upTo)
        .filter(it -> hasHash(it.sequence(), it.runningHash()))
        .mapToLong(Position::sequence)
        .max()
        .orElse(0);
  }

  /** The last write of the branch that this log has, and has no reason to doubt; or 0. */
  private long sureEnd(Branch branch, List<Branch> own, long ownWitnessed) {
    int place = own.indexOf(branch);
    if (place < 0) {
      return 0;
    }
    long end = reader.index().position().sequence();
    return place + 1 < own.size() ? Math.min(end, own.get(place + 1).witnessed()) : ownWitnessed;
  }

  /** The hash is the stronger proof, so the branch decides only where retention has dropped it. */
  private boolean passes(long branch, long sequence, long hash) {
    LogIndex index = reader.index();
    return sequence == 0
        || (sequence < index.horizon().sequence()
            ? index.branches().of(sequence) == branch
            : hasHash(sequence, hash));
  }

  private boolean hasHash(long sequence, long hash) {
    if (sequence < reader.index().horizon().sequence()) {
      return false;
    }
    Position found = reader.positionUpTo(sequence);
    return found.sequence() == sequence && found.runningHash() == hash;
  }
}
