package nearjoin.lab.workload;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Tokeniser;

/** Edits a source until its copy has the Jaccard similarity that is wanted. */
final class NearCopies {
  /** Ends the search for an exact similarity that a rare record cannot reach. */
  private static final int MAX_SLIPS_TRIED = 200;

  private final Tokeniser tokeniser = new Tokeniser(MatchSettings.DEFAULT);
  private final Draft source;
  private final Set<String> sourceTokens;
  private final Dice dice;

  private record Copy(Draft draft, int overlap, int union) {
    double similarity() {
      return (double) overlap / union;
    }

    /** Zero at exactly 0.8. Losing a token costs 5 of it, and gaining one costs 4. */
    int margin() {
      return 5 * overlap - 4 * union;
    }

    boolean canReachZeroMargin() {
      return margin() >= 5 * Math.floorMod(margin(), 4);
    }
  }

  NearCopies(Draft source, Dice dice) {
    this.source = source;
    this.sourceTokens = new HashSet<>(tokens(source));
    this.dice = dice;
  }

  /** The last copy that is no less similar than the target. */
  Draft atLeast(double target, Draft refiled) {
    Copy copy = start(refiled, next -> next.similarity() >= target);
    for (Copy next = slip(copy); next.similarity() >= target; next = slip(copy)) {
      copy = next;
    }
    return copy.draft();
  }

  Draft atExactlyFourFifths(Draft refiled) {
    Copy copy = start(refiled, Copy::canReachZeroMargin);
    for (int tried = 0; copy.margin() > 0 && tried < MAX_SLIPS_TRIED; tried++) {
      Copy next = slip(copy);
      copy = next.canReachZeroMargin() ? next : copy;
    }
    return copy.draft();
  }

  /** The first copy that is less similar than 0.8. */
  Draft justBelowFourFifths(Draft refiled) {
    Copy copy = measure(refiled);
    while (copy.margin() >= 0) {
      copy = slip(copy);
    }
    return copy.draft();
  }

  private Copy start(Draft refiled, Predicate<Copy> fits) {
    Copy copy = measure(refiled);
    return fits.test(copy) ? copy : measure(source);
  }

  private Copy slip(Copy copy) {
    return measure(Slips.any(copy.draft(), dice));
  }

  private Copy measure(Draft draft) {
    List<String> tokens = tokens(draft);
    int overlap = (int) tokens.stream().filter(sourceTokens::contains).count();
    return new Copy(draft, overlap, tokens.size() + sourceTokens.size() - overlap);
  }

  private List<String> tokens(Draft draft) {
    return tokeniser.tokenise(new SyntheticRecord("", draft.fields()).fieldsJson()).tokens();
  }
}
