package nearjoin.cluster.verdicts;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A record whose confirmation as a duplicate has lapsed.
 *
 * @param other one that it was confirmed with
 * @param records how many the verdict was about
 * @param fixed whether it has been corrected or deleted. If not, it still matches the other
 */
public record FormerFinding(
    Subject.Name record,
    Subject.Name other,
    int records,
    Verdict verdict,
    String rule,
    boolean fixed) {

  /** It leaves out a record that matches none of the others although nobody fixed it. */
  static List<FormerFinding> allIn(Dossier dossier, RunSubjects run) {
    List<FormerFinding> all = new ArrayList<>();
    for (Word word : lapsedConfirmations(dossier, run)) {
      if (dossier.sightings(word, run).stream().allMatch(it -> word.fit(it) == Word.Fit.DIFFERS)) {
        Matches matches = new Matches(dossier, word);
        all.addAll(of(dossier, word, run, matches, matches.in(run)));
      }
    }
    return all;
  }

  /** The same, if it is known that none still matches. It looks no record up. */
  static List<FormerFinding> allFixedIn(Dossier dossier, RunSubjects run) {
    return lapsedConfirmations(dossier, run).stream()
        .flatMap(word -> of(dossier, word, run, new Matches(dossier, word), Map.of()).stream())
        .toList();
  }

  private static List<Word> lapsedConfirmations(Dossier dossier, RunSubjects run) {
    return dossier.lastFindings(run.number()).stream()
        .filter(it -> it.confirms() && it.hasLapsedBy(run.number()))
        .toList();
  }

  private static List<FormerFinding> of(
      Dossier dossier,
      Word word,
      RunSubjects run,
      Matches matches,
      Map<Integer, Matches.Match> now) {
    Verdict verdict = Objects.requireNonNull(word.verdict());
    List<String> heirs = dossier.heirs(word, run);
    String rule = heirs.size() == 1 ? heirs.getFirst() : word.event().rule();
    BitSet excused = matches.excusedIn(run);
    List<FormerFinding> all = new ArrayList<>();
    for (int at = 0; at < matches.names().size(); at++) {
      Subject.Name name = matches.names().get(at);
      Matches.Match match = now.get(at);
      if (match != null) {
        all.add(
            new FormerFinding(name, match.other(), dossier.size(), verdict, match.rule(), false));
      } else if (!excused.get(at)) {
        all.add(
            new FormerFinding(
                name, matches.confirmedWith(name), dossier.size(), verdict, rule, true));
      }
    }
    return all;
  }
}
