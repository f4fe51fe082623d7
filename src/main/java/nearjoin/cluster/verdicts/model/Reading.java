package nearjoin.cluster.verdicts.model;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.Values;

/** The settings that turn a record into tokens. What a rule covers, and its threshold, do not. */
public record Reading(String tokeniser, List<String> fields, Values values, int revision) {
  /**
   * Stored as one number: 0 for canonical values of revision 0, this, or 1 more than a revision.
   */
  private static final int AS_WRITTEN = 1;

  public static Reading of(MatchSettings rule) {
    return new Reading(rule.tokeniser(), rule.fields(), rule.values(), rule.revision());
  }

  public MatchSettings settings() {
    return new MatchSettings(Threshold.DEFAULT, tokeniser, fields, values).inRevision(revision);
  }

  /** Whether it reads every field that the other does. */
  public boolean covers(Reading other) {
    return fields.isEmpty()
        || (!other.fields.isEmpty()
            && other.fields.stream()
                .allMatch(it -> fields.stream().anyMatch(it::equalsIgnoreCase)));
  }

  /** Whether records with equal tokens under it have equal tokens under the other. */
  boolean vouchesFor(Reading other) {
    return covers(other)
        && tokeniser.equals(other.tokeniser)
        && values == other.values
        && revision == other.revision;
  }

  public ByteWriter write(ByteWriter out) {
    int code = values == Values.AS_WRITTEN ? AS_WRITTEN : revision == 0 ? 0 : 1 + revision;
    return out.text(tokeniser).list(fields, out::text).number(code);
  }

  static Reading read(ByteReader in) {
    String tokeniser = in.text();
    List<String> fields = in.list(in::text);
    int code = in.below(2 + MatchSettings.LATEST_REVISION);
    Values values = code == AS_WRITTEN ? Values.AS_WRITTEN : Values.CANONICAL;
    return new Reading(tokeniser, fields, values, Math.max(0, code - 1));
  }
}
