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
 * @param expected null if the sample had too few duplicates, so that the rules are stock ones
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
    @Nullable Expected expected,
    List<RecordPair> questions,
    @JsonIgnore Map<String, Position> positions) {

  /**
   * What the model takes the rules to achieve together.
   *
   * @param duplicatesInSample how many pairs of duplicates that rests on
   * @param pairs distinct ones, in all records
   * @param recall among the duplicates that agree in some role
   */
  public record Expected(long duplicatesInSample, long pairs, double precision, double recall) {}
}
