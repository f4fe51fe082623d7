package nearjoin.records.roles;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import nearjoin.records.spelling.WordSpelling;

/** Tells a reference's own letters, as in NGL123 and book 12A, from the labels of its numbers. */
final class ReferenceForm {
  private static final Set<String> LABELS =
      Set.of(
          """
          BOOK BK LIBER LIB VOLUME VOL PAGE PAGES PG PGS PP FOLIO FOL REEL ROLL IMAGE FRAME SHEET \
          DEED DOCUMENT DOC INSTRUMENT INSTR INST ENTRY FILE TITLE REFERENCE REF NUMBER NUM NO NR \
          AT BAND BD BLATT BL SEITE URKUNDE LIVRE TOME ACTE TOMO LIBRO LIVRO FOLHA FLS PAGINA PAG \
          NUMERO DEEL NUMMER TOM LIST STR NOMER KN KNIGA OFFICIAL RECORD RECORDS RECORDING RECEPTION \
          DEEDS OR DB ON OF CRFN UR REPERTORIO REP RACCOLTA"""
              .split(" "));

  private static final Pattern HAN_LABEL = Pattern.compile("[第号卷巻册页]");

  /** Single letters for a book and a page, as in B4086 P348, or the second alone. */
  private static final Pattern INITIALS =
      Pattern.compile(
          "(?:^[BLV](?=[. ]*+[0-9]++[A-Z]?[-/,;. ]*+(?:P|F|PG|PAGE|FOLIO)[.: ]*+[0-9]))"
              + "|(?<=[0-9](?:-?[A-Z])?[-/,;. ]{1,3}|^[BLV][0-9]{1,9})[PF](?=[. ]*+[0-9])");

  private ReferenceForm() {}

  /** Takes text in capitals, and gives its numbers and words but for the labels. */
  static List<String> partsOf(String plain) {
    String text = INITIALS.matcher(HAN_LABEL.matcher(plain).replaceAll(" ")).replaceAll(" ");
    List<MatchResult> runs = NormalForms.RUN.matcher(text).results().toList();
    List<String> parts = new ArrayList<>();
    boolean afterLabel = false;
    for (MatchResult run : runs) {
      afterLabel = isLabel(run, text, afterLabel, runs.size() == 2);
      if (!afterLabel) {
        parts.add(run.group());
      }
    }
    return parts;
  }

  private static boolean isLabel(MatchResult run, String text, boolean afterLabel, boolean alone) {
    String word = run.group();
    boolean endsANumber = run.start() > 0 && WordSpelling.isDigit(text.charAt(run.start() - 1));
    if (LABELS.contains(word)) {
      // Two letters before a single number are a title's own, as in BK123456.
      boolean prefix = alone && word.length() == 2 && !word.startsWith("N");
      return !prefix || text.startsWith(".", run.end()) || text.startsWith(":", run.end());
    }
    // The A of "Book A: 5" and of "12A:5" is none.
    return !WordSpelling.isDigit(word.charAt(0))
        && !afterLabel
        && !endsANumber
        && text.startsWith(":", run.end());
  }
}
