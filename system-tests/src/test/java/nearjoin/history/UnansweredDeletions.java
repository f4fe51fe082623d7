package nearjoin.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One office's tries of deletions that got no answer. Each may be logged once, as a whole. */
final class UnansweredDeletions {
  private final List<List<Edit>> tries = new ArrayList<>();

  void add(List<Edit> batch) {
    tries.add(batch);
  }

  /** Uses up the latest tries that have exactly so many deletions in all. Empty if none do. */
  List<List<Edit>> take(long deletions, Predicate<List<Edit>> allowed) {
    Map<Long, List<List<Edit>>> bySize = new HashMap<>(Map.of(0L, List.of()));
    for (List<Edit> batch : tries.reversed().stream().filter(allowed).toList()) {
      Map.copyOf(bySize)
          .forEach(
              (size, chosen) -> {
                if (size + batch.size() <= deletions) {
                  bySize.putIfAbsent(
                      size + batch.size(),
                      Stream.concat(chosen.stream(), Stream.of(batch)).toList());
                }
              });
    }
    List<List<Edit>> taken = bySize.getOrDefault(deletions, List.of());
    taken.forEach(tries::remove);
    return taken;
  }
}
