package nearjoin.join.signatures.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Records of four families, each with standard words, an office's parcel number and names. */
public final class Families {
  private Families() {}

  /** For {@link Registry#deal}, which gives text i to office i modulo {@code offices}. */
  public static List<String> texts(int count, int offices, Random random) {
    return IntStream.range(0, count)
        .mapToObj(i -> String.join(" ", words(i % offices, random)))
        .toList();
  }

  static List<String> words(int office, Random random) {
    List<String> words = new ArrayList<>();
    words.add("%d-%03d-%05d".formatted(1990 + random.nextInt(30), office, random.nextInt(100_000)));
    words.add("county" + "x".repeat(office));
    random
        .ints(14)
        .forEach(name -> words.add("n" + Integer.toString(name >>> 1, 36).replaceAll("\\d", "")));
    char family = (char) ('a' + random.nextInt(4));
    for (int i = 0; i < 45; i++) {
      if (random.nextInt(10) > 0) {
        words.add(family + "form" + (char) ('a' + i / 9) + (char) ('a' + i % 9));
      }
    }
    return words;
  }
}
