package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import nearjoin.records.store.Branch;

/**
 * The recent branches of one office's record log, from whatever history, in the order in which it
 * told of them. They show where a lost history parts from what is left. If one that is needed has
 * been forgotten, the loss is only stated from further back.
 */
public record KnownBranches(@JsonProperty("branches") List<Branch> all) {
  /** How many are kept of those that led to the logged position. */
  public static final int ANCESTORS = 32;

  /** How many of the newest are kept besides. Each start tells of one, which may get no write. */
  private static final int NEWEST = 8;

  static final KnownBranches NONE = new KnownBranches(List.of());

  public KnownBranches {
    all = List.copyOf(all);
  }

  /** The id of the one that was told last. */
  public long newest() {
    return all.isEmpty() ? Branch.NONE : all.getLast().id();
  }

  /** {@code loggedBranch} is that of the office's logged position. */
  KnownBranches with(List<Branch> told, long loggedBranch) {
    List<Branch> merged = new ArrayList<>(all);
    merged.removeIf(old -> told.stream().anyMatch(it -> it.id() == old.id()));
    merged.addAll(told);
    Set<Branch> kept = new HashSet<>(merged.reversed().stream().limit(NEWEST).toList());
    kept.addAll(ancestors(merged, loggedBranch));
    if (!told.isEmpty()) {
      kept.addAll(ancestors(merged, told.getLast().id()));
    }
    merged.retainAll(kept);
    return new KnownBranches(merged);
  }

  private static List<Branch> ancestors(List<Branch> among, long first) {
    List<Branch> found = new ArrayList<>();
    for (long id = first; found.size() < ANCESTORS; id = found.getLast().parent()) {
      long wanted = id;
      if (!found.addAll(among.stream().filter(it -> it.id() == wanted).limit(1).toList())) {
        break;
      }
    }
    return found;
  }
}
