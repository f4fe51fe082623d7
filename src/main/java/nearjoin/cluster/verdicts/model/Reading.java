package nearjoin.cluster.verdicts.model;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.tokens.Agreement;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.Values;
import org.jspecify.annotations.Nullable;

/** The settings that turn a record into tokens. What a rule covers, and its threshold, do not. */
public record Reading(
    String tokeniser, List<String> fields, Values values, int revision, @Nullable Agreement same) {
  /**
   * Stored as one number: 0 for canonical values of revision 0, this, or 1 more than a revision.
   */
  private static final int AS_WRITTEN = 1;

  /** Added to that number if an agreement follows. */
  private static final int WITH_AGREEMENT = 64;

  public static Reading of(MatchSettings rule) {
    return new Reading(
        rule.tokeniser(), rule.fields(), rule.values(), rule.revision(), rule.same());
  }

  public MatchSettings settings() {
    return new MatchSettings(Threshold.DEFAULT, tokeniser, fields, values)
        .inRevision(revision)
        .withSame(same);
  }

  /**
   * Whether it reads every field that the other does. To count a field is not enough for one that
   * must agree, since a word may move out of that unseen.
   */
  public boolean covers(Reading other) {
    if (other.same != null && !other.same.equals(same)) {
      return false;
    }
    return fields.isEmpty()
        || (!other.fields.isEmpty()
            && other.fields.stream()
                .allMatch(it -> fields.stream().anyMatch(it::equalsIgnoreCase)));
  }

  /** Two dates can have one set of q-grams, so those do not show that a field's words are equal. */
  public boolean hidesWordsThatMustAgreeIn(Reading other) {
    return other.same != null && settings().gramLength() > 0;
  }

  /** Whether records with equal tokens under it have equal tokens under the other. */
  public boolean vouchesFor(Reading other) {
    return covers(other) && tokenisesLike(other);
  }

  /** Whether both make the same tokens of any one value. */
  public boolean tokenisesLike(Reading other) {
    return tokeniser.equals(other.tokeniser)
        && values == other.values
        && revision == other.revision;
  }

  public ByteWriter write(ByteWriter out) {
    int code = values == Values.AS_WRITTEN ? AS_WRITTEN : revision == 0 ? 0 : 1 + revision;
    out.text(tokeniser).list(fields, out::text);
    return same == null ? out.number(code) : same.write(out.number(WITH_AGREEMENT + code));
  }

  static Reading read(ByteReader in) {
    String tokeniser = in.text();
    List<String> fields = in.list(in::text);
    int stored = in.below(2 * WITH_AGREEMENT);
    int code = stored % WITH_AGREEMENT;
    Values values = code == AS_WRITTEN ? Values.AS_WRITTEN : Values.CANONICAL;
    if (code > 1 + MatchSettings.LATEST_REVISION) {
      throw ByteReader.malformed("an unknown reading of values");
    }
    Agreement same = stored < WITH_AGREEMENT ? null : Agreement.read(in);
    return new Reading(tokeniser, fields, values, Math.max(0, code - 1), same);
  }
}
