package nearjoin.history;

import static nearjoin.history.Violation.Kind.WRONG_COUNT;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Loads files of several batches into one office each evening. They add records, and keep, change
 * and delete those of its last load. The records have few but long words, so they cost a join
 * little.
 */
final class FileLoader implements FeatureUser {
  private static final int NEW_RECORDS = 100;
  private static final int WORDS = 20;
  private static final String PADDING = "Z".repeat(1_500);

  /**
   * One complete load.
   *
   * @param repeated whether one before it broke off, and may have saved some of its changes
   */
  record Load(String office, LoadService.Counts right, LoadService.Counts said, boolean repeated) {
    boolean isRight() {
      return repeated
          ? said.records() == right.records()
              && said.deletions() == right.deletions()
              && said.changed() <= right.changed()
              && said.deleted() <= right.deleted()
          : said.equals(right);
    }
  }

  private final Clients clients;
  private final History history;
  private final Api api;
  private final LoadService service;
  private final Random random;
  private final List<Load> loads = new ArrayList<>();

  /** Above those of any script, and of the reviewers. */
  private int serial = 2_000_000_000;

  FileLoader(Clients clients, History history, Api api, LoadService service, Random random) {
    this.clients = clients;
    this.history = history;
    this.api = api;
    this.service = service;
    this.random = random;
  }

  /** The {@link Checker} sees to it that each change took one sequence number, and is kept. */
  @Override
  public void evening() throws InterruptedException {
    String office = history.members().getFirst();
    List<Edit> kept = new ArrayList<>();
    List<Edit> puts = new ArrayList<>();
    List<Edit> deletions = new ArrayList<>();
    for (Edit old : new TreeMap<>(history.live(office)).subMap("loaded-", "loaded.").values()) {
      switch (random.nextInt(8)) {
        case 0 -> kept.add(old);
        case 1 -> puts.add(put(old.id(), old.tokens().reversed()));
        default -> deletions.add(new Edit(serial++, old.id(), true, List.of()));
      }
    }
    for (int i = 0; i < NEW_RECORDS; i++) {
      puts.add(put("loaded-" + serial, words()));
    }
    var right =
        new LoadService.Counts(
            kept.size() + puts.size(), puts.size(), deletions.size(), deletions.size());
    List<Edit> changes = Stream.concat(puts.stream(), deletions.stream()).toList();
    List<Edit> files = Stream.concat(kept.stream(), changes.stream()).toList();
    long expected = history.sending(office, changes);
    AtomicInteger tries = new AtomicInteger();
    LoadService.Counts said =
        clients.insist(
            "load files into " + office,
            () -> {
              tries.incrementAndGet();
              return service.load(office, files);
            });
    history.acknowledged(
        office, expected, clients.insist("ask " + office, () -> api.sequence(office)));
    loads.add(new Load(office, right, said, tries.get() > 1));
  }

  @Override
  public List<Violation> check(RightRuns runs) {
    return loads.stream()
        .filter(load -> !load.isRight())
        .map(load -> new Violation(WRONG_COUNT, load.toString()))
        .toList();
  }

  @Override
  public Map<String, Integer> counts() {
    return Map.of("loads", loads.size());
  }

  private Edit put(String id, List<String> words) {
    return new Edit(serial++, id, false, words, !history.rules().isEmpty(), service.loadsTables());
  }

  private List<String> words() {
    return IntStream.range(0, WORDS)
        .mapToObj(it -> "LOAD" + Texts.letters(serial) + Texts.letters(it) + PADDING)
        .toList();
  }
}
