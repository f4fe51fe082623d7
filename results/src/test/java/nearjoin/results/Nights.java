package nearjoin.results;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.ResultDelta.BlockChange;
import nearjoin.results.ResultDelta.Member;
import nearjoin.results.query.Result;

/**
 * A seeded registry that changes night by night. It finds its pairs by brute force, and hands them
 * over as a join might: some listed, and some in blocks that grow, merge and are often loose.
 */
public final class Nights {
  private static final List<String> OFFICES = List.of("Zug", "aarau", "bern", "chur", "über");
  private static final List<String> IDS = List.of("", "0", "=1+", "a,\"b\"\n", "é");

  private final Random random;
  private final Map<Name, Live> live = new LinkedHashMap<>();
  private final Map<String, Long> positions = new HashMap<>();
  private final List<Map.Entry<String, Long>> losses = new ArrayList<>();
  private final int vocabulary;
  private final int setSize;
  private Threshold threshold = Threshold.DEFAULT;

  record Name(String office, String id) {}

  record Live(RecordRef ref, Set<String> tokens) {
    Name name() {
      return new Name(ref.office(), ref.id());
    }
  }

  Nights(long seed) {
    random = new Random(seed);
    // The large sets have more shared differences than fit the bit masks.
    setSize = random.nextInt(4) == 0 ? 150 : 5 + random.nextInt(25);
    vocabulary = setSize * (2 + random.nextInt(10));
  }

  Threshold threshold() {
    return threshold;
  }

  /** Changes the records, and returns the delta from {@code base}, which is last night's result. */
  ResultDelta next(Result base) {
    return next(base, Map.of());
  }

  /**
   * Takes some earlier {@link #tokens}, and ends the day by going back to them if there are any.
   */
  ResultDelta next(Result base, Map<Name, Set<String>> restored) {
    List<Live> before = List.copyOf(live.values());
    boolean fromNothing = random.nextInt(8) == 0;
    if (fromNothing && random.nextBoolean()) {
      threshold = Threshold.parse(pick(List.of("0.5", "0.7", "0.8", "0.95", "1")));
    }
    Set<String> dropped = random.nextInt(8) == 0 ? Set.of(pick(OFFICES)) : Set.of();
    dropped.forEach(this::rollBack);
    for (int changes = random.nextInt(4) == 0 ? 0 : random.nextInt(40); changes > 0; changes--) {
      change();
    }
    if (!restored.isEmpty()) {
      restore(restored);
    }
    Set<Live> carried = new HashSet<>(fromNothing ? List.of() : before);
    carried.removeIf(
        old -> dropped.contains(old.ref().office()) || !old.equals(live.get(old.name())));
    Map<Live, Integer> blockOf = new HashMap<>();
    List<BlockChange> blocks = changeBlocks(base, carried, blockOf);
    List<ListedPair> listed = new ArrayList<>();
    forEachPair(
        (a, b) -> {
          boolean inBlock = blockOf.containsKey(a) && blockOf.get(a).equals(blockOf.get(b));
          boolean known = inBlock || (carried.contains(a) && carried.contains(b));
          if (!known || random.nextInt(10) == 0) {
            Score score = score(a, b);
            boolean swap = random.nextBoolean();
            listed.add(
                new ListedPair(
                    (swap ? b : a).ref(), (swap ? a : b).ref(), score.overlap(), score.union()));
          }
        });
    Collections.shuffle(listed, random);
    return new ResultDelta(
        fromNothing, dropped, deadVersions(before), ListedPair.inColumns(listed), blocks);
  }

  /** Every pair, with the office that sorts first in front. */
  Map<List<Name>, Score> pairs() {
    Map<List<Name>, Score> pairs = new HashMap<>();
    forEachPair((a, b) -> pairs.put(List.of(a.name(), b.name()), score(a, b)));
    return pairs;
  }

  Map<Name, Set<String>> tokens() {
    Map<Name, Set<String>> tokens = new LinkedHashMap<>();
    live.forEach((name, record) -> tokens.put(name, record.tokens()));
    return tokens;
  }

  int losses() {
    return losses.size();
  }

  /** The office's last sequence number that has outlived all but so many first losses. */
  long lastSurviving(String office, int earlierLosses) {
    return losses.stream()
        .skip(earlierLosses)
        .filter(loss -> loss.getKey().equals(office))
        .mapToLong(Map.Entry::getValue)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  Set<String> words() {
    return live.values().stream().flatMap(it -> it.tokens().stream()).collect(Collectors.toSet());
  }

  private void forEachPair(BiConsumer<Live, Live> consumer) {
    for (Live a : live.values()) {
      for (Live b : live.values()) {
        if (OFFICES.indexOf(a.ref().office()) < OFFICES.indexOf(b.ref().office())) {
          Score score = score(a, b);
          if (threshold.isMetBy(score.overlap(), score.union())) {
            consumer.accept(a, b);
          }
        }
      }
    }
  }

  private static Score score(Live a, Live b) {
    int overlap = (int) a.tokens().stream().filter(b.tokens()::contains).count();
    return new Score(overlap, a.tokens().size() + b.tokens().size() - overlap);
  }

  /** As after an accepted loss: the later half is gone, and its sequence numbers come again. */
  private void rollBack(String office) {
    long position = positions.merge(office, 0L, (old, _) -> old / 2);
    losses.add(Map.entry(office, position));
    live.values()
        .removeIf(it -> it.ref().office().equals(office) && it.ref().sequence() > position);
  }

  private void restore(Map<Name, Set<String>> earlier) {
    live.keySet().retainAll(earlier.keySet());
    Map<Name, Set<String>> now = tokens();
    earlier.forEach(
        (name, tokens) -> {
          if (!tokens.equals(now.get(name))) {
            write(name, tokens);
          }
        });
    change();
  }

  private void change() {
    List<Live> all = List.copyOf(live.values());
    int action = all.isEmpty() ? 0 : random.nextInt(20);
    Name fresh = new Name(pick(OFFICES), pick(IDS) + random.nextInt(1000));
    if (action < 2) {
      write(fresh, drift(Set.of(), 0, setSize));
    } else if (action < 14) {
      write(fresh, nearCopy(pick(all)));
    } else if (action < 17) {
      Live corrected = pick(all);
      write(corrected.name(), nearCopy(corrected));
    } else {
      live.remove(pick(all).name());
    }
  }

  private Set<String> nearCopy(Live original) {
    int most = 1 + random.nextInt(2 + setSize / 6);
    return drift(original.tokens(), random.nextInt(most), random.nextInt(most));
  }

  private Set<String> drift(Set<String> original, int removals, int additions) {
    Set<String> tokens = new TreeSet<>(original);
    for (int i = 0; i < removals && !tokens.isEmpty(); i++) {
      tokens.remove(pick(List.copyOf(tokens)));
    }
    random.ints(additions, 0, vocabulary).forEach(token -> tokens.add("T" + token + "W"));
    return tokens;
  }

  private void write(Name name, Set<String> tokens) {
    long sequence = positions.merge(name.office(), 1L, Long::sum);
    String kind = pick(List.of("", "deed", "parcel"));
    int digest = TokenDigest.of(tokens);
    live.put(
        name, new Live(new RecordRef(name.office(), sequence, name.id(), kind, digest), tokens));
  }

  private Map<String, long[]> deadVersions(List<Live> before) {
    Map<String, long[]> dead = new HashMap<>();
    for (String office : OFFICES) {
      dead.put(
          office,
          before.stream()
              .filter(old -> old.ref().office().equals(office) && !old.equals(live.get(old.name())))
              .mapToLong(old -> old.ref().sequence())
              .sorted()
              .toArray());
    }
    return dead;
  }

  /** Fills {@code blockOf} with a label for each record that ends up in a block. */
  private List<BlockChange> changeBlocks(
      Result base, Set<Live> carried, Map<Live, Integer> blockOf) {
    for (Live record : carried) {
      blockOf.put(record, base.blocks().blockOf(record.ref().office(), record.ref().sequence()));
    }
    blockOf.values().removeIf(block -> block == Blocks.NONE);
    List<Integer> unmerged = new ArrayList<>(new TreeSet<>(blockOf.values()));
    Collections.shuffle(unmerged, random);
    List<BlockChange> changes = new ArrayList<>();
    for (int left = live.isEmpty() ? 0 : random.nextInt(4); left > 0; left--) {
      List<Integer> merged = new ArrayList<>();
      while (!unmerged.isEmpty() && random.nextBoolean()) {
        merged.add(unmerged.removeLast());
      }
      int label = -1 - left;
      blockOf.replaceAll((_, block) -> merged.contains(block) ? label : block);
      Live centre = pick(List.copyOf(live.values()));
      List<String> pivot =
          !merged.isEmpty() && random.nextBoolean()
              ? base.blocks().pivot(merged.getFirst())
              : List.copyOf(centre.tokens());
      List<Member> added = new ArrayList<>();
      for (Live record : live.values()) {
        boolean near = score(centre, record).overlap() > setSize / 2;
        if (blockOf.getOrDefault(record, label) == label && random.nextInt(10) < (near ? 8 : 2)) {
          blockOf.put(record, label);
          added.add(member(record.ref(), record.tokens(), pivot));
        }
      }
      changes.add(new BlockChange(merged, pivot, added));
    }
    return changes;
  }

  public static Member member(RecordRef record, Set<String> tokens, List<String> pivot) {
    return new Member(
        record.withDigest(TokenDigest.UNKNOWN),
        IntStream.range(0, pivot.size()).filter(at -> !tokens.contains(pivot.get(at))).toArray(),
        tokens.stream().filter(token -> !pivot.contains(token)).toList());
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
