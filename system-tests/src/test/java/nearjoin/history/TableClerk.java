package nearjoin.history;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/**
 * Adds, changes and deletes rows of a followed table each evening. The {@link Checker} sees to it
 * that each change took one sequence number and is kept, and that no later pass wrote anything.
 * Only a copy at another office resembles a row, so the order within a pass shows in no answer.
 */
final class TableClerk implements FeatureUser {
  private static final String PREFIX = Auditors.LEFT_ALONE + "row-";
  private static final int NEW_ROWS = 30;
  private static final int WORDS = 20;

  private final Clients clients;
  private final History history;
  private final Api api;
  private final TableService table;
  private final Random random;
  private int changes;

  /** Above those of any script, and apart from the other users'. */
  private int serial = 1_700_000_000;

  TableClerk(Clients clients, History history, Api api, TableService table, Random random) {
    this.clients = clients;
    this.history = history;
    this.api = api;
    this.table = table;
    this.random = random;
  }

  @Override
  public void evening() throws InterruptedException {
    String office = table.office();
    List<String> others = new ArrayList<>(history.members());
    if (!others.remove(office) || others.isEmpty()) {
      return;
    }
    List<Edit> edits = new ArrayList<>();
    for (Edit old : new TreeMap<>(history.live(office)).values()) {
      if (old.id().startsWith(PREFIX) && random.nextInt(3) == 0) {
        edits.add(
            random.nextBoolean()
                ? row(old.id(), old.tokens().stream().skip(1).toList())
                : new Edit(serial++, old.id(), true, List.of()));
      }
    }
    Day copies = new Day(Map.of(), () -> serial++);
    for (int i = 0; i < NEW_ROWS; i++) {
      Edit row = row(PREFIX + serial, Texts.unique(serial, WORDS));
      edits.add(row);
      copies.putFirst(others.get(random.nextInt(others.size())), row.id(), row.tokens());
    }
    long expected = history.sending(office, edits);
    table.commitAndAwaitPass(edits);
    history.acknowledged(
        office, expected, clients.insist("ask " + office, () -> api.sequence(office)));
    changes += edits.size();
    clients.write(copies.edits, Duration.ZERO).join();
  }

  @Override
  public List<Violation> check(RightRuns runs) {
    return List.of();
  }

  @Override
  public Map<String, Integer> counts() {
    return Map.of("followed changes", changes);
  }

  private Edit row(String id, List<String> words) {
    return new Edit(serial++, id, false, words, !history.rules().isEmpty(), true);
  }
}
