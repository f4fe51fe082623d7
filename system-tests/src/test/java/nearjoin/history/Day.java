package nearjoin.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** A script's day, to which the reviewers add edits of their own. */
final class Day {
  final Map<String, List<Edit>> edits = new TreeMap<>();
  private final List<Edit> scriptedPuts;
  private final IntSupplier serials;

  Day(Map<String, List<Edit>> scripted, IntSupplier serials) {
    scripted.forEach((office, list) -> edits.put(office, new ArrayList<>(list)));
    scriptedPuts =
        edits.values().stream().flatMap(List::stream).filter(it -> !it.deletes()).toList();
    this.serials = serials;
  }

  Optional<Edit> anyPut(Random random) {
    return scriptedPuts.isEmpty()
        ? Optional.empty()
        : Optional.of(scriptedPuts.get(random.nextInt(scriptedPuts.size())));
  }

  void putFirst(String office, String id, List<String> tokens) {
    of(office).addFirst(new Edit(serials.getAsInt(), id, false, tokens));
  }

  /** Anywhere after the id's last put, so that some deletions race with the cutoff. */
  Edit delete(String office, String id, Random random) {
    List<Edit> list = of(office);
    int lastPut =
        IntStream.range(0, list.size()).filter(i -> list.get(i).id().equals(id)).max().orElse(-1);
    Edit deletion = new Edit(serials.getAsInt(), id, true, List.of());
    list.add(
        random.nextBoolean() ? list.size() : random.nextInt(lastPut + 1, list.size() + 1),
        deletion);
    return deletion;
  }

  private List<Edit> of(String office) {
    return edits.computeIfAbsent(office, _ -> new ArrayList<>());
  }
}
