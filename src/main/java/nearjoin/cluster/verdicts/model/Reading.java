package nearjoin.cluster.verdicts.model;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.Values;

/** The settings that turn a record into tokens. What a rule covers, and its threshold, do not. */
public record Reading(String tokeniser, List<String> fields, Values values) {

  public static Reading of(MatchSettings rule) {
    return new Reading(rule.tokeniser(), rule.fields(), rule.values());
  }

  public MatchSettings settings() {
    return new MatchSettings(Threshold.DEFAULT, tokeniser, fields, values);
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
    return covers(other) && tokeniser.equals(other.tokeniser) && values == other.values;
  }

  public ByteWriter write(ByteWriter out) {
    return out.text(tokeniser).list(fields, out::text).flag(values == Values.AS_WRITTEN);
  }

  static Reading read(ByteReader in) {
    return new Reading(
        in.text(), in.list(in::text), in.flag() ? Values.AS_WRITTEN : Values.CANONICAL);
  }
}
