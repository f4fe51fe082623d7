package nearjoin.join;

import java.util.List;
import nearjoin.results.Score;
import org.jspecify.annotations.Nullable;

/**
 * The partners of some unsaved records, as of one run.
 *
 * @param complete false if the run has only an interim result
 * @param behind the offices that count as of an earlier run
 * @param rules the names of the run's, if it has any
 * @param columns what each rule reads, unless it could not be applied to any record
 * @param answers one for each record, in their order. Closing them frees their disk at once
 */
public record CheckResult(
    long run,
    boolean complete,
    List<Behind> behind,
    List<String> rules,
    List<RuleColumns> columns,
    AnswerSpool answers) {
  /** Under each rule. */
  public static final int MOST_PARTNERS = 1000;

  /** An office that the answers have up to one of its writes, which was its cutoff in that run. */
  public record Behind(String office, long run, long cutoff) {}

  /**
   * What was found for one record. Each partner is true, whatever is missing.
   *
   * @param cut the search stopped early, with too many partners or candidates
   * @param compared false if every rule skipped the record, so that nothing was searched
   */
  public record Answer(
      List<Partner> partners,
      boolean cut,
      List<Missing> missing,
      boolean compared,
      List<Skipped> skipped) {
    /** Whether the record has no other partner. */
    public boolean isWhole() {
      return compared && !cut && missing.isEmpty();
    }
  }

  /**
   * A rule under which the record has no token.
   *
   * @param reason a sentence for people
   */
  public record Skipped(String rule, String reason) {}

  /** A saved record that matches under a rule. */
  public record Partner(String office, String id, Score score, String rule) {}

  /**
   * Where further partners may be: at an office, in a cell, or if both are null, anywhere.
   *
   * @param reason a sentence for people
   */
  public record Missing(
      String rule, @Nullable String office, @Nullable Integer cell, String reason) {}
}
