package nearjoin.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/** Makes token sets that reach every path of a join, with many pairs close to the threshold. */
final class Texts {
  private static final int BOILERPLATE_WORDS = 25;
  private static final int VOCABULARY = 3_000;
  private static final int TOWN_WORDS = 3;
  private static final int CLAUSE_WORDS = 12;
  private static final int PIVOT_SIZE = 40;
  private static final int PIVOT_DISTANCE = 8;

  private final Random random;
  private final List<String> pivot;
  private int identifiers;

  Texts(Random random) {
    this.random = random;
    this.pivot = words("nowhere", PIVOT_SIZE + PIVOT_DISTANCE);
  }

  /** Mostly of a record's usual size; now and then tiny, or empty. */
  List<String> fresh(String office) {
    return words(office, random.nextInt(10) == 0 ? random.nextInt(6) : random.nextInt(15, 70));
  }

  /** Around the size at which the ladder gives way to wide sketches. */
  List<String> lengthy(String office) {
    return words(office, random.nextInt(120, 170));
  }

  /** Drops and adds words, from none to a few more than a match at 0.8 allows. */
  List<String> nearCopy(List<String> original) {
    int changes = random.nextInt(original.size() / 4 + 2);
    int dropped = Math.min(random.nextInt(changes + 1), original.size());
    List<String> copy = new ArrayList<>(original);
    Collections.shuffle(copy, random);
    Set<String> tokens = new LinkedHashSet<>(copy.subList(dropped, copy.size()));
    while (tokens.size() < original.size() + changes - 2 * dropped) {
      tokens.add(random.nextBoolean() ? identifier() : word());
    }
    return List.copyOf(tokens);
  }

  /**
   * A drifting member of a duplicate cluster, so that not all of its pairs match. The clusters at 0
   * and 1 are too far apart to touch, and members from between them make them merge.
   */
  List<String> clusterMember(double between) {
    int start = (int) Math.round(between * PIVOT_DISTANCE);
    Set<String> tokens = new LinkedHashSet<>(pivot.subList(start, start + PIVOT_SIZE));
    for (int drift = random.nextInt(4); drift > 0; drift--) {
      tokens.remove(pivot.get(random.nextInt(pivot.size())));
      tokens.add(random.nextBoolean() ? identifier() : word());
    }
    return List.copyOf(tokens);
  }

  /** Words that no other number gives. */
  static List<String> unique(int number, int words) {
    return IntStream.range(0, words).mapToObj(it -> "OWN" + letters(number) + letters(it)).toList();
  }

  static List<String> clause(int day) {
    return IntStream.range(0, CLAUSE_WORDS)
        .mapToObj(it -> "CLAUSE" + letters(day * CLAUSE_WORDS + it))
        .toList();
  }

  private List<String> words(String office, int size) {
    Set<String> tokens = new LinkedHashSet<>();
    while (tokens.size() < size) {
      tokens.add(
          switch (random.nextInt(16)) {
            case 0 -> identifier();
            case 1, 2 -> townWord(office);
            case 3, 4, 5, 6, 7, 8, 9 -> "PLAIN" + letters(random.nextInt(BOILERPLATE_WORDS));
            default -> word();
          });
    }
    return List.copyOf(tokens);
  }

  /** Used mainly by one office: near-copies carry it to a few records elsewhere. */
  private String townWord(String office) {
    return "TOWN" + letters(office.hashCode() & 0xfffff) + letters(random.nextInt(TOWN_WORDS));
  }

  private String word() {
    return "WORD" + letters((int) Math.pow(VOCABULARY, random.nextDouble()));
  }

  private String identifier() {
    return "14-" + (100_000 + identifiers++);
  }

  static String letters(int number) {
    return (number < 26 ? "" : letters(number / 26)) + (char) ('A' + number % 26);
  }
}
