package nearjoin.suggest;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.Map;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.RuleBook;
import nearjoin.trial.RecordPair;
import org.jspecify.annotations.Nullable;

/**
 * Proposed maps and rules, and what they rest on.
 *
 * @param unplaced by office, the columns that got no role
 * @param absent the offices that did not answer or have no records, each with the reason
 * @param sampled how many records were compared with all others
 * @param labelsLeftOut those of which a record was not found
 * @param expected null if the sample taught no rule, so that the rules are stock ones
 * @param questions the pairs whose labels would tell most
 * @param positions where each office's log stood
 */
public record Suggestion(
    @JsonIgnore RuleBook book,
    Map<String, List<String>> unplaced,
    Map<String, String> absent,
    long seed,
    long records,
    int sampled,
    int labelsUsed,
    int labelsLeftOut,
    @Nullable Expected expected,
    List<RecordPair> questions,
    @JsonIgnore Map<String, Position> positions) {

  /**
   * What the rules should find together. It has no precision, since the model cannot know its own
   * errors: see journal/estimates.md.
   *
   * @param duplicatesInSample how many the model takes the sample to have
   * @param pairs of records, in all offices
   * @param pairsInCrowds those of records that have dozens of partners or more
   */
  public record Expected(long duplicatesInSample, long pairs, long pairsInCrowds) {}
}
