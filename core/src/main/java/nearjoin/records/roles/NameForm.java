package nearjoin.records.roles;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads a name without its titles, legal forms and capacities. Strangers share those, and one
 * owner's records vary in them. But most are also somebody's initials, surname or first word, so
 * each goes only where its place shows what it is. In doubt it stays, which only lowers a score.
 */
final class NameForm {
  /** No name, wherever they stand but first. */
  private static final Set<String> FORMS =
      setOf(
          """
          LTD LIMITED LLC LLP LLLP PLLC INC INCORPORATED CORP CORPORATION PTY PTE PVT GMBH \
          MBH GESMBH GBR KGAA SARL SASU EURL EIRELI LTDA SDN BHD BVBA SPRL OOO OAO OYJ""");

  /** Forms at a firm's end, and initials or its own letters elsewhere. */
  private static final Set<String> LAST_FORMS =
      setOf("AG KG UG OHG BV NV VOF AB OY APS LP PLC SL SLU SRL SPA SRO KFT ZRT JSC PJSC");

  /** People's names too. They go only from what is known to be a firm. */
  private static final Set<String> DOUBTFUL_FORMS = setOf("CO AS SA SAS ASA ZAO PAO");

  private static final Set<String> FIRST_FORMS = setOf("OOO OAO LLC SARL EURL JSC PJSC");

  private static final Set<String> OF_FIRMS =
      setOf(
          """
          HOLDING HOLDINGS PROPERTIES GROUP GROUPE GRUPO PARTNERS INVESTMENTS ESTATES REALTY \
          DEVELOPMENT DEVELOPMENTS ENTERPRISES INDUSTRIES ASSOCIATES INTERNATIONAL MANAGEMENT \
          CONSTRUCTION SERVICES TRADING IMMOBILIEN IMMOBILIER INMOBILIARIA VASTGOED""");

  /** They stand before a given name, which may follow the surname. */
  private static final Set<String> TITLES = setOf("MR MRS MS MX MISS DR PROF MME MLLE");

  /** Surnames too, so they are titles only where a given name would begin. */
  private static final Set<String> FIRST_TITLES = setOf("SIR DAME HERR FRAU REV");

  private static final Set<String> TELLING = setOf("MR MRS MS MX MISS DR MME MLLE HERR FRAU");

  private static final Set<String> CAPACITIES =
      setOf("TRUSTEE TRUSTEES TTEE TTEES REVOCABLE ETAL ETUX");

  /** Initials or given names too, so they go only after a whole name's first word. */
  private static final Set<String> DOUBTFUL_CAPACITIES = setOf("TRUST TRUSTS TR TRS TRT TTE");

  private static final Set<String> LINKS = setOf("AND OF UND ET");
  private static final Set<String> PARTICLES = setOf("VAN VON DE DA");

  /** Forms that only their signs or their script show to be such. */
  private static final Pattern MARKED_FORM =
      Pattern.compile(
          "(?<![\\p{L}/])(?:[IKP]/S|ЗАО|ПАО|АО|SP\\.? ?Z ?O\\.? ?O|PRIVATE (?:LIMITED|LTD))(?![\\p{L}/])"
              + "|(?:股份)?有限(?:责任|責任)?公司|(?:株式|有限|合同)会社");

  /** It must agree with AS, which is a surname too. */
  private static final Pattern SLASHED_AS = Pattern.compile("(?<![\\p{L}/])A/S(?![\\p{L}/])");

  /** Two dotted letters at a firm's end. After a surname's comma, they are initials. */
  private static final Pattern DOTTED_FORM =
      Pattern.compile(
          "(?<=[^.\\s])(?<!\\b\\p{L}) +(?:([BN])\\. ?(V)|([AK])\\. ?(G)|(S)\\. ?(L)|(L)\\. ?(P))\\.?(?= *(?:$|[,;&]))");

  private static final Pattern SURNAME_FIRST = Pattern.compile("[^ ,]+,");

  /** Where these stay, they are letters, and must agree with their dotted spelling. */
  private static final Set<String> LETTERS = setOf("AG KG UG BV NV AB LP SL");

  private static final Pattern AND_CO = Pattern.compile("[&+] *CO\\b");

  /** One between digits belongs to a number. */
  private static final Pattern COMMA = Pattern.compile(",(?![0-9])|(?<![0-9]),|;");

  /**
   * One word of a name.
   *
   * @param last in its column, or before a comma
   * @param afterComma and a single word, as initials are in "Roe, AG"
   * @param alone in its column
   */
  private record Word(String text, boolean last, boolean afterComma, boolean alone) {
    boolean isIn(Set<String> words) {
      return words.contains(text);
    }
  }

  private final List<Word> words = new ArrayList<>();
  private boolean firm;

  private NameForm() {}

  /** Takes folded text, before its script is lost. */
  static String withFormsMarked(String text) {
    boolean dotted = text.contains(".") && !SURNAME_FIRST.matcher(text).lookingAt();
    String folded = dotted ? DOTTED_FORM.matcher(text).replaceAll(" $1$2$3$4$5$6$7$8") : text;
    if (Latin.isAscii(folded) && Stream.of("/", "SP", "PRIVATE").noneMatch(folded::contains)) {
      return folded;
    }
    folded = SLASHED_AS.matcher(folded).replaceAll("AS");
    String rest = MARKED_FORM.matcher(folded).replaceAll(" ");
    return rest.equals(folded) || rest.isBlank() ? folded : rest + " LTD";
  }

  /** Takes the text of each column, as {@link NormalForms#spelt} gives it. */
  static List<String> read(List<String> texts) {
    var name = new NameForm();
    texts.forEach(name::add);
    name.dropCapacities();
    name.dropForms();
    name.dropLinks();
    name.dropTitles();
    return name.plainWords();
  }

  private void add(String text) {
    int start = words.size();
    List<String> parts =
        text.contains(",") || text.contains(";") ? List.of(COMMA.split(text)) : List.of(text);
    for (String part : parts) {
      List<String> found = withSpeltFormsJoined(FieldSpelling.words(part));
      boolean afterComma = words.size() == start + 1;
      for (int at = 0; at < found.size(); at++) {
        boolean last = at == found.size() - 1;
        words.add(
            new Word(
                found.get(at), last, afterComma && at == 0, last && at == 0 && parts.size() == 1));
      }
    }
    // The ampersand is no word, but shows that Co is no surname.
    firm |= text.contains("CO") && AND_CO.matcher(text).find();
  }

  /** L. L. C. is one word. Two letters are as likely initials. */
  private List<String> withSpeltFormsJoined(List<String> found) {
    List<String> joined = new ArrayList<>();
    for (int at = 0; at < found.size(); ) {
      int end = at;
      while (end < found.size() && found.get(end).length() == 1) {
        end++;
      }
      String letters = String.join("", found.subList(at, end));
      boolean isForm =
          letters.length() > 2
              && words.size() + at > 0
              && (FORMS.contains(letters)
                  || (end == found.size()
                      && (at > 0 || words.size() > 1)
                      && (LAST_FORMS.contains(letters) || DOUBTFUL_FORMS.contains(letters))));
      joined.add(isForm ? letters : found.get(at).equals("COMPANY") ? "CO" : found.get(at));
      at = isForm ? end : at + 1;
    }
    return joined;
  }

  private void dropCapacities() {
    if (words.size() > 1 && text(0).equals("THE")) {
      words.removeFirst();
    }
    int last = words.size() - 1;
    if (last > 0
        && text(last).equals("THE")
        && words.get(last - 1).last
        && !words.get(last).alone) {
      words.removeLast();
    }
    for (int at = words.size() - 1; at > 0; at--) {
      if (at > 1 && text(at - 1).equals("ET") && words.get(at).isIn(Set.of("AL", "UX"))) {
        drop(at--);
        drop(at);
      } else if (words.get(at).isIn(CAPACITIES)) {
        drop(at);
      }
    }
    for (int at = words.size() - 1; at > 0 && words.size() > 2; at--) {
      if (words.get(at).isIn(DOUBTFUL_CAPACITIES) && (at > 1 || words.get(at).last)) {
        drop(at);
        if (at > 2 && text(at - 1).equals("REV")) {
          drop(--at);
        }
      }
    }
  }

  private void dropForms() {
    boolean formSeen = false;
    for (int at = words.size() - 1; at > 0; at--) {
      Word word = words.get(at);
      boolean beforeCo = at + 1 < words.size() && text(at + 1).equals("CO");
      // The AB of "Alder AB Ltd" is the firm's own, unless a comma or a column's end follows.
      if (word.isIn(FORMS) || isALastForm(at) || (formSeen && beforeCo && word.isIn(LAST_FORMS))) {
        firm = true;
        formSeen = true;
        words.remove(at);
      }
    }
    if (!formSeen && words.size() > 1 && words.getFirst().isIn(FIRST_FORMS)) {
      firm = true;
      words.removeFirst();
    }
    firm |= words.stream().anyMatch(it -> it.isIn(OF_FIRMS));
    int last = words.size() - 1;
    if (last > 0 && text(last).equals("CO") && (firm || words.get(last - 1).isIn(LINKS))) {
      firm = true;
      words.removeLast();
    } else if (firm && !formSeen) {
      dropADoubtfulForm();
    }
  }

  private boolean isALastForm(int at) {
    Word word = words.get(at);
    return word.isIn(LAST_FORMS)
        && word.last
        && !word.alone
        && !word.afterComma
        && !words.get(at - 1).isIn(PARTICLES);
  }

  private void dropADoubtfulForm() {
    int size = words.size();
    String letters = size > 2 ? text(size - 2) + text(size - 1) : "";
    if (letters.length() == 2
        && (LAST_FORMS.contains(letters) || DOUBTFUL_FORMS.contains(letters))) {
      words.subList(size - 2, size).clear();
    } else if (size > 1 && words.getLast().isIn(DOUBTFUL_FORMS)) {
      words.removeLast();
    }
  }

  private void dropLinks() {
    for (int at = words.size() - 1; at >= 0 && words.size() > 1; at--) {
      Word word = words.get(at);
      boolean end = at == words.size() - 1;
      // Between other words, The is a Vietnamese name.
      boolean article =
          word.text.equals("THE") && at > 0 && (firm || words.get(at - 1).isIn(LINKS));
      if (article || (word.isIn(LINKS) && at > 0 && (firm || !end))) {
        words.remove(at);
      }
    }
  }

  private void dropTitles() {
    if (firm) {
      return;
    }
    List<Word> rest = new ArrayList<>();
    for (Word word : words) {
      boolean surname = word.last && !word.alone;
      boolean beforeAName = rest.isEmpty() ? !surname : rest.getLast().last && !word.alone;
      if (!word.isIn(TITLES) && !(word.isIn(FIRST_TITLES) && beforeAName)) {
        rest.add(word);
      }
    }
    // Beside a lone surname, a title is all that tells a couple apart, or it is initials.
    if (rest.size() > 1 || (rest.size() == 1 && words.stream().noneMatch(it -> it.isIn(TELLING)))) {
      words.clear();
      words.addAll(rest);
    }
  }

  private List<String> plainWords() {
    List<String> plain = new ArrayList<>();
    List<String> han = new ArrayList<>();
    for (Word word : words) {
      if (word.isIn(LETTERS)) {
        plain.addAll(List.of(word.text.substring(0, 1), word.text.substring(1)));
      } else if (word.text.equals("A") && !plain.isEmpty() && plain.getLast().equals("S")) {
        // S.A. must agree with SA. Cut in two, the surname Sá would agree with the initials A.S.
        plain.set(plain.size() - 1, "SA");
      } else {
        (Character.isIdeographic(word.text.codePointAt(0)) ? han : plain).add(word.text);
      }
    }
    // Each character with the next, in a ring. That keeps their order, and yet it does not matter
    // where the spaces are, or whether the surname comes first.
    IntStream.range(0, han.size())
        .mapToObj(
            at -> han.size() == 1 ? han.get(at) : han.get(at) + han.get((at + 1) % han.size()))
        .forEach(plain::add);
    return plain;
  }

  /** The word before it takes its place at the end. */
  private void drop(int at) {
    Word before = words.get(at - 1);
    boolean last = words.remove(at).last || before.last;
    words.set(at - 1, new Word(before.text, last, before.afterComma, before.alone));
  }

  private String text(int at) {
    return words.get(at).text;
  }

  private static Set<String> setOf(String words) {
    return Set.of(words.split(" "));
  }
}
