package nearjoin.join.signatures;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.codec.Hashes;
import nearjoin.common.json.Json;
import nearjoin.join.CheckResult;
import nearjoin.records.store.Change;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Rule;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.results.Score;
import nearjoin.results.query.Result;

/**
 * Offices' records as plain words, with every state at which an office has cut, and their pairs.
 */
final class Registry {
  private final Map<String, RecordStore> stores;
  private final Random random;
  private final Map<String, Map<String, Set<String>>> live = new TreeMap<>();
  private final Map<String, List<Change>> pending = new TreeMap<>();
  private final Map<String, Map<String, Set<String>>> atCuts = new ConcurrentHashMap<>();
  private final Map<String, List<Runnable>> history = new TreeMap<>();
  private final List<List<String>> templates = new ArrayList<>();
  private int stamps;

  /** Whether records have the fields that {@link #rule}s need. */
  boolean forRules;

  Registry(Map<String, RecordStore> stores, long seed) {
    this.stores = stores;
    random = new Random(seed);
  }

  /** The order of the words is part of the content, but not of the token set. */
  void put(String office, String id, List<String> words) {
    historyOf(office).add(() -> put(office, id, words));
    recordsOf(office).put(id, new HashSet<>(words));
    change(office, Change.put(new ValidRecord(id, fieldsOf(words))));
  }

  byte[] fieldsOf(List<String> words) {
    Map<String, String> values = new TreeMap<>(Map.of("text", String.join(" ", words)));
    if (forRules) {
      values.put("sort", sortOf(words));
      values.put("part", String.join(" ", partOf(words)));
    }
    return Json.bytes(values);
  }

  /** Of some live record. */
  List<String> nearCopy() {
    return edited(
        new TreeSet<>(pick(List.copyOf(pick(List.copyOf(live.values())).values()))),
        random.nextInt(8));
  }

  List<CheckResult.Partner> partnersOf(
      List<String> unsaved, Map<String, Position> cutoffs, MatchSettings settings) {
    List<CheckResult.Partner> partners = new ArrayList<>();
    for (MatchSettings rule : settings.byRule()) {
      Set<String> sought = tokensUnder(rule, Set.copyOf(unsaved));
      for (String office : cutoffs.keySet()) {
        for (var saved : atCuts.get(office + " " + cutoffs.get(office)).entrySet()) {
          Set<String> tokens = tokensUnder(rule, saved.getValue());
          int overlap = (int) tokens.stream().filter(sought::contains).count();
          int union = sought.size() + tokens.size() - overlap;
          if (overlap > 0 && rule.threshold().q() * overlap >= rule.threshold().p() * union) {
            partners.add(
                new CheckResult.Partner(
                    office, saved.getKey(), new Score(overlap, union), rule.rule()));
          }
        }
      }
    }
    return partners;
  }

  void delete(String office, String id) {
    historyOf(office).add(() -> delete(office, id));
    recordsOf(office).remove(id);
    change(office, Change.delete(id));
  }

  /** Another version with the same tokens. */
  void rewrite(String office, String id) {
    List<String> words = new ArrayList<>(new TreeSet<>(recordsOf(office).get(id)));
    if (!words.isEmpty()) {
      words.addAll(Collections.nCopies(++stamps % 7 + 1, words.getFirst()));
    }
    put(office, id, words);
  }

  /** Adds, corrections, rewrites and deletions, with near-copies, clusters and look-alikes. */
  void randomDay(int writes, int ids) {
    List<String> offices = List.copyOf(stores.keySet());
    templates.add(original());
    for (int i = 0; i < writes; i++) {
      String office = pick(offices);
      String id = String.valueOf(random.nextInt(ids));
      List<Set<String>> others = List.copyOf(recordsOf(pick(offices)).values());
      int kind = random.nextInt(20);
      if (kind < 2) {
        delete(office, id);
      } else if (kind < 4 && recordsOf(office).containsKey(id)) {
        rewrite(office, id);
      } else if (kind < 8 && !others.isEmpty()) {
        put(office, id, edited(new TreeSet<>(pick(others)), random.nextInt(6)));
      } else if (kind < 13) {
        put(
            office,
            id,
            edited(
                templates.get(random.nextInt(Math.min(3, templates.size()))), random.nextInt(4)));
      } else if (kind < 15) {
        put(office, id, Stream.concat(words("notice", 12).stream(), original().stream()).toList());
      } else {
        put(office, id, original());
      }
    }
  }

  /** Each record that has a word, with its words. One that is new here needs a new signature. */
  Set<String> tokenSets() {
    Set<String> all = new HashSet<>();
    live.forEach(
        (office, records) ->
            records.forEach(
                (id, words) -> {
                  if (!words.isEmpty()) {
                    all.add(office + " " + id + " " + new TreeSet<>(words));
                  }
                }));
    return all;
  }

  int writes(String office) {
    return historyOf(office).size();
  }

  /** Makes the office's first writes again, on an empty store. */
  void replay(String office, int writes) {
    List<Runnable> first = history.remove(office).subList(0, writes);
    live.remove(office);
    pending.remove(office);
    first.forEach(Runnable::run);
    cut(office);
  }

  Position cut(String office) {
    stores.get(office).write(Objects.requireNonNullElse(pending.remove(office), List.of()));
    Position position = stores.get(office).position();
    atCuts.put(office + " " + position, Map.copyOf(recordsOf(office)));
    return position;
  }

  /** As {@link #pairsOf} spells them. */
  Set<String> pairs(Map<String, Position> cutoffs, MatchSettings settings) {
    Set<String> pairs = new TreeSet<>();
    settings.byRule().forEach(rule -> pairs.addAll(pairsUnder(rule, cutoffs)));
    return pairs;
  }

  /**
   * @param sorts those of x, y and z that it covers
   * @param field {@code text}, or {@code part} for about half of the words
   */
  static Rule rule(String name, String sorts, String field, String threshold) {
    return new Rule(
        name,
        Map.of("sort", List.of(sorts.split(""))),
        Map.of(),
        List.of(field),
        null,
        Threshold.parse(threshold),
        null);
  }

  /** An edit seldom changes it, so near-copies are mostly of one sort. */
  static String sortOf(Collection<String> words) {
    return Character.toString(
        'x'
            + Math.floorMod(
                words.stream().mapToLong(it -> Hashes.mix(it.hashCode())).min().orElse(0), 3));
  }

  private static Set<String> partOf(Collection<String> words) {
    return words.stream()
        .filter(it -> it.hashCode() % 2 == 0)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static Set<String> tokensUnder(MatchSettings rule, Set<String> words) {
    if (rule.coverage() != null && !rule.coverage().where().get("sort").contains(sortOf(words))) {
      return Set.of();
    }
    return rule.fields().contains("part") ? partOf(words) : words;
  }

  private Set<String> pairsUnder(MatchSettings rule, Map<String, Position> cutoffs) {
    Threshold threshold = rule.threshold();
    List<String> names = new ArrayList<>();
    List<Set<String>> sets = new ArrayList<>();
    List<String> homes = new ArrayList<>();
    new TreeMap<>(cutoffs)
        .forEach(
            (office, cutoff) ->
                atCuts
                    .get(office + " " + cutoff)
                    .forEach(
                        (id, words) -> {
                          names.add(office + " " + id);
                          homes.add(office);
                          sets.add(tokensUnder(rule, words));
                        }));
    Set<String> pairs = new TreeSet<>();
    Map<String, List<Integer>> holders = new HashMap<>();
    for (int b = 0; b < sets.size(); b++) {
      // Every earlier record that shares a word, and how many it shares.
      Map<Integer, Integer> overlaps = new HashMap<>();
      for (String word : sets.get(b)) {
        List<Integer> earlier = holders.computeIfAbsent(word, _ -> new ArrayList<>());
        earlier.forEach(a -> overlaps.merge(a, 1, Integer::sum));
        earlier.add(b);
      }
      for (int a : overlaps.keySet()) {
        int overlap = homes.get(a).equals(homes.get(b)) ? 0 : overlaps.get(a);
        int union = sets.get(a).size() + sets.get(b).size() - overlap;
        if (overlap > 0 && threshold.q() * overlap >= threshold.p() * union) {
          pairs.add(
              names.get(a)
                  + ", "
                  + names.get(b)
                  + ": "
                  + overlap
                  + "/"
                  + union
                  + suffix(rule.rule()));
        }
      }
    }
    return pairs;
  }

  static List<String> pairsOf(Result result) {
    List<String> pairs = new ArrayList<>();
    IntFunction<String> name =
        record -> result.records().office(record) + " " + result.records().id(record);
    result.forEachPair(
        (a, b, overlap, union) -> {
          List<String> ends = Stream.of(name.apply(a), name.apply(b)).sorted().toList();
          pairs.add(
              String.join(", ", ends)
                  + ": "
                  + overlap
                  + "/"
                  + union
                  + suffix(result.records().rule(a)));
        });
    return pairs.stream().sorted().toList();
  }

  /** Of letters alone, so that the tokeniser leaves them as they are. */
  static List<String> words(String stem, int count) {
    return IntStream.range(0, count).mapToObj(i -> word(stem, i)).toList();
  }

  static String word(String stem, int number) {
    return stem
        + String.valueOf(number)
            .chars()
            .mapToObj(digit -> Character.toString(digit - '0' + 'a'))
            .collect(Collectors.joining());
  }

  private static String suffix(String rule) {
    return rule.isEmpty() ? "" : " under " + rule;
  }

  private List<String> original() {
    int size = random.nextInt(40) == 0 ? 300 : random.nextInt(random.nextInt(5) == 0 ? 5 : 50);
    return Stream.generate(() -> word("w", (int) Math.pow(2000, random.nextDouble())))
        .limit(size)
        .toList();
  }

  private List<String> edited(Collection<String> original, int edits) {
    List<String> words = new ArrayList<>(original);
    for (int i = 0; i < edits; i++) {
      if (random.nextBoolean() && !words.isEmpty()) {
        words.remove(random.nextInt(words.size()));
      } else {
        words.add(word(random.nextBoolean() ? "w" : "rare", random.nextInt(1000)));
      }
    }
    return words;
  }

  private Map<String, Set<String>> recordsOf(String office) {
    return live.computeIfAbsent(office, _ -> new TreeMap<>());
  }

  private List<Runnable> historyOf(String office) {
    return history.computeIfAbsent(office, _ -> new ArrayList<>());
  }

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private void change(String office, Change change) {
    pending.computeIfAbsent(office, _ -> new ArrayList<>()).add(change);
  }
}
