package nearjoin.lab.workload;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The records that the mixed profile adds to ordinary ones: index entries, filled-in forms and long
 * instruments. Records with the same passage look alike, and seldom match.
 */
final class MixedLengths {
  private static final int PASSAGES = 100;
  private static final int PASSAGE_VOCABULARY = 5_000;

  private record Passage(String text, int words) {}

  private final List<Passage> forms;
  private final List<Passage> covenants;

  MixedLengths(long seed) {
    forms = passages(seed, "form", 20, 38);
    covenants = passages(seed, "covenant", 60, 320);
  }

  /** 10 to 25 tokens, and no passage. */
  Draft indexEntry(int office, int index, int region, Dice dice) {
    var entry = new Draft("deed");
    entry.add("document", Identifiers.document(office, index));
    entry.add("filed", Phrases.recentDate(dice));
    entry.add("address", Phrases.address(region, dice));
    entry.add("parties", Phrases.people(1 + dice.zipf(5, 1), dice));
    return entry;
  }

  /** A passage, and about 8 tokens of its own. */
  Draft form(int office, int index, Dice dice) {
    var form = new Draft("deed");
    form.add("document", Identifiers.document(office, index));
    form.add("filed", Phrases.recentDate(dice));
    form.add("name", Phrases.person(dice));
    form.add("amount", Phrases.dollars(100 * dice.zipf(20_000, 800)));
    form.add("lot", (1 + dice.below(9_999)) + " " + Vocabulary.STREETS.word(dice.zipf(40_000, 10)));
    form.add("text", forms.get(dice.zipf(PASSAGES, 2)).text());
    return form;
  }

  /** Adds a long passage, and enough parties that two deeds do not match by the passage alone. */
  Draft lengthen(Draft deed, Dice dice) {
    Passage covenant = covenants.get(dice.zipf(PASSAGES, 2));
    int least = covenant.words() / 16;
    deed.add("heirs", Phrases.people(dice.between(least, 3 * least), dice));
    deed.add("covenants", covenant.text());
    return deed;
  }

  /** Their lengths are even on a log scale. All draw on one vocabulary, so they share words. */
  private static List<Passage> passages(long seed, String subject, int shortest, int longest) {
    return IntStream.range(0, PASSAGES)
        .mapToObj(number -> Dice.of(seed, subject, number, 0))
        .map(dice -> passage(shortest + dice.zipf(longest - shortest + 1, shortest), dice))
        .toList();
  }

  private static Passage passage(int length, Dice dice) {
    Set<String> words = new LinkedHashSet<>();
    while (words.size() < length) {
      words.add(Vocabulary.LEGAL_WORDS.word(dice.zipf(PASSAGE_VOCABULARY, 3)));
    }
    return new Passage(String.join(" ", words) + ".", length);
  }
}
