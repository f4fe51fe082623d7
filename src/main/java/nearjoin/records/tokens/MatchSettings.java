package nearjoin.records.tokens;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Objects;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * What makes two records a pair.
 *
 * @param tokeniser {@code words} or {@code qgram:N}
 * @param fields the top-level fields that count, in any letter case; empty means all
 */
public record MatchSettings(
    @JsonProperty("threshold") Threshold threshold,
    @JsonProperty("tokeniser") String tokeniser,
    @JsonProperty("fields") List<String> fields,
    @JsonProperty("values") Values values) {
  public static final MatchSettings DEFAULT =
      new MatchSettings(Threshold.DEFAULT, "words", List.of());
  private static final String QGRAM = "qgram:";

  public MatchSettings {
    if (!tokeniser.matches("words|" + QGRAM + "[1-9]")) {
      throw refusal(
          "A tokeniser is 'words', or 'qgram:N' with N from 1 to 9; found '" + tokeniser + "'.");
    }
    if (fields.stream().anyMatch(String::isBlank)) {
      throw refusal("The list of fields that count has an empty name.");
    }
    if (fields.contains(ValidRecord.ID)) {
      throw refusal("A record's id never counts, so 'id' cannot be among the fields that do.");
    }
    fields = List.copyOf(fields);
    // Settings that 0.3.0 stored have none.
    values = Objects.requireNonNullElse(values, Values.CANONICAL);
  }

  public MatchSettings(Threshold threshold, String tokeniser, List<String> fields) {
    this(threshold, tokeniser, fields, Values.CANONICAL);
  }

  public MatchSettings with(Values other) {
    return new MatchSettings(threshold, tokeniser, fields, other);
  }

  static String tokeniserOf(int gramLength) {
    return gramLength == 0 ? "words" : QGRAM + gramLength;
  }

  /** The characters in a q-gram, or 0 if tokens are whole words. */
  int gramLength() {
    return tokeniser.startsWith(QGRAM) ? Integer.parseInt(tokeniser.substring(QGRAM.length())) : 0;
  }

  private static NearjoinException refusal(String message) {
    return new NearjoinException(ErrorCode.BAD_INPUT, message);
  }
}
