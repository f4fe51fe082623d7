package nearjoin.lab.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Words by rank. The most frequent are real; the others are coined from syllables, with endings
 * that keep one vocabulary apart from another.
 */
final class Vocabulary {
  private static final List<String> OPENINGS =
      combine(
          combine(
              words("B Br Ch Cl Cr D Dr F Fr G Gr H J K L M N P Pr R S Sh St T Tr V W Z"),
              words("a e i o u ea ou")),
          words("l m nn r s v rd nd rb"));
  private static final List<String> MIDDLES =
      combine(words("a e i o u"), words("b d g k l m n r s v"));

  /** A prime above any count of openings, so that neighbouring ranks don't sound alike. */
  private static final long STRIDE = 7_919;

  static final Vocabulary GIVEN_NAMES = withCommon("given", "a ia o ette");
  static final Vocabulary SURNAMES = withCommon("surname", "son er man ez ski ley ini ov berg ard");
  static final Vocabulary STREETS = withCommon("street", "wood view dale crest brook side mont");
  static final Vocabulary STREET_SUFFIXES = withCommon("suffix", "way");
  static final Vocabulary PLAT_WORDS = withCommon("plat", "lands");
  static final Vocabulary OCCUPATIONS = withCommon("occupation", "ist");
  static final Vocabulary TOWNS = new Vocabulary(List.of(), "ton ville burg ford port ham field");
  static final Vocabulary COUNTIES = new Vocabulary(List.of(), "shire");
  static final Vocabulary PLAIN_WORDS = new Vocabulary(List.of(), "a e o y is en");
  static final Vocabulary STATUTES = new Vocabulary(List.of(), "worth");
  static final Vocabulary NOTICE_WORDS = new Vocabulary(List.of(), "uxt");
  static final Vocabulary CLAUSE_WORDS = new Vocabulary(List.of(), "ify ous ive");
  static final Vocabulary LEGAL_WORDS = new Vocabulary(wordsOfDeeds(), "ance ment ure ation");

  private final List<String> common;
  private final List<String> endings;

  private Vocabulary(List<String> common, String endings) {
    this.common = common;
    this.endings = words(endings);
  }

  String word(int rank) {
    if (rank < common.size()) {
      return common.get(rank);
    }
    var word = new StringBuilder(OPENINGS.get((int) (rank * STRIDE % OPENINGS.size())));
    int round = rank / OPENINGS.size();
    int shift = rank % OPENINGS.size();
    for (int rest = round / endings.size(); rest > 0; rest /= MIDDLES.size()) {
      word.append(MIDDLES.get((rest + shift) % MIDDLES.size()));
    }
    return word.append(endings.get((round + shift) % endings.size())).toString();
  }

  private static Vocabulary withCommon(String name, String endings) {
    List<String> lines = Resources.lines("common-" + name + ".txt");
    return new Vocabulary(words(String.join(" ", lines)), endings);
  }

  private static List<String> wordsOfDeeds() {
    String text = String.join(" ", Resources.lines("deed-forms.txt")).toLowerCase(Locale.ROOT);
    return words(text.replaceAll("[,.;]", "")).stream().distinct().toList();
  }

  private static List<String> words(String text) {
    return List.of(text.split(" "));
  }

  private static List<String> combine(List<String> heads, List<String> tails) {
    List<String> all = new ArrayList<>();
    heads.forEach(head -> tails.forEach(tail -> all.add(head + tail)));
    return List.copyOf(all);
  }
}
