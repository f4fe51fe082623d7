package nearjoin.records.tokens;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One meaning of "duplicate", as its author wrote it. Two records are compared under each rule that
 * covers both. What is null here comes from the cluster's settings.
 *
 * @param where see {@link Coverage}, as for {@code except}
 * @param same null if no field must agree, and then absent from JSON, which older voters hash
 * @param byRole null, and likewise absent, unless all that it names are roles
 */
public record Rule(
    @JsonProperty("name") String name,
    @JsonProperty("where") Map<String, List<String>> where,
    @JsonProperty("except") Map<String, List<String>> except,
    @JsonProperty("fields") @Nullable List<String> fields,
    @JsonProperty("tokeniser") @Nullable String tokeniser,
    @JsonProperty("threshold") @Nullable Threshold threshold,
    @JsonProperty("values") @Nullable Values values,
    @JsonProperty("same") @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Agreement same,
    @JsonProperty("byRole") @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ByRole byRole) {
  /** The name under which a cluster without rules compares all its records. */
  public static final String NONE = "";

  public static final int MOST = 16;

  private static final Pattern NAME =
      Pattern.compile("[\\p{L}\\p{N}]([\\p{L}\\p{M}\\p{N}_. -]{0,38}[\\p{L}\\p{M}\\p{N}_.])?");

  public Rule {
    if (!NAME.matcher(name).matches()) {
      throw MatchSettings.refusal(
          "A name has 1 to 40 letters, digits, spaces or signs of '-_.', and starts with a letter or digit.");
    }
    Stream.of(where, except).forEach(it -> it.forEach(Rule::requireUsable));
  }

  /** One under which no field must agree. */
  public Rule(
      String name,
      Map<String, List<String>> where,
      Map<String, List<String>> except,
      @Nullable List<String> fields,
      @Nullable String tokeniser,
      @Nullable Threshold threshold,
      @Nullable Values values) {
    this(name, where, except, fields, tokeniser, threshold, values, null, null);
  }

  /**
   * What makes two records a pair under this rule. Its tokeniser finds no tokens in a record that
   * it does not cover.
   */
  public MatchSettings settingsIn(MatchSettings cluster) {
    return new MatchSettings(
        Objects.requireNonNullElse(threshold, cluster.threshold()),
        Objects.requireNonNullElse(tokeniser, cluster.tokeniser()),
        Objects.requireNonNullElse(fields, cluster.fields()),
        Objects.requireNonNullElse(values, cluster.values()),
        name,
        new Coverage(where, except),
        List.of(),
        cluster.revision(),
        same,
        byRole,
        byRole == null ? null : cluster.columns());
  }

  /** Whether it lists this very name as one that counts or must agree. */
  boolean readsTokensFrom(String field) {
    return (fields != null && fields.contains(field))
        || (same != null && same.names().anyMatch(field::equals));
  }

  private static void requireUsable(String field, List<String> values) {
    if (field.isBlank() || field.equals(ValidRecord.ID)) {
      throw MatchSettings.refusal("Records are chosen by named fields, and never by 'id'.");
    } else if (values.isEmpty()) {
      throw MatchSettings.refusal("The field '" + field + "' needs at least one value.");
    }
  }
}
