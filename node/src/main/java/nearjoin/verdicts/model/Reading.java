package nearjoin.verdicts.model;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.roles.ColumnMap;
import nearjoin.records.roles.ColumnMaps;
import nearjoin.records.roles.ColumnRole;
import nearjoin.records.tokens.Agreement;
import nearjoin.records.tokens.ByRole;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.Values;
import org.jspecify.annotations.Nullable;

/**
 * The settings that turn a record into tokens. What a rule covers, and its threshold, do not.
 *
 * @param columns present exactly with {@code byRole}. A verdict has those {@link #among} its
 *     offices
 */
public record Reading(
    String tokeniser,
    List<String> fields,
    Values values,
    int revision,
    @Nullable Agreement same,
    @Nullable ByRole byRole,
    @Nullable ColumnMaps columns) {
  /**
   * Stored as one number: 0 for canonical values of revision 0, this, or 1 more than a revision.
   */
  private static final int AS_WRITTEN = 1;

  /** Added to a revision other than 0, if values are as written. */
  private static final int REVISED_AS_WRITTEN = 32;

  /** Added to that number if an agreement follows. */
  private static final int WITH_AGREEMENT = 64;

  /** Added to it if placeholders and maps follow. */
  private static final int BY_ROLE = 128;

  public static Reading of(MatchSettings rule) {
    return new Reading(
        rule.tokeniser(),
        rule.fields(),
        rule.values(),
        rule.revision(),
        rule.same(),
        rule.byRole(),
        rule.columns());
  }

  /**
   * With only what it uses of these offices' maps, so that no other change to the maps alters it.
   */
  public Reading among(Stream<String> offices) {
    if (columns == null) {
      return this;
    }
    MatchSettings all = settings();
    Map<String, ColumnMap> used =
        offices
            .distinct()
            .collect(Collectors.toMap(it -> it, it -> Objects.requireNonNull(all.mapOf(it))));
    return of(all.withColumns(ColumnMaps.of(used)));
  }

  public Reading inRevisionOf(Reading other) {
    return new Reading(tokeniser, fields, values, other.revision, same, byRole, columns);
  }

  /**
   * Without the last revisions that only respell whole words. Texts with equal words under it have
   * equal words under those too, so evidence about it is evidence about them.
   */
  public Reading withoutWordSteps() {
    return revision < MatchSettings.TIMES_REVISION
        ? this
        : of(settings().inRevision(MatchSettings.SPELT_ROLES_REVISION));
  }

  public MatchSettings settings() {
    return new MatchSettings(Threshold.DEFAULT, tokeniser, fields, values)
        .withSame(same)
        .withRoles(byRole, columns)
        .inRevision(revision);
  }

  /**
   * Whether it reads every field that the other does. To count a field is not enough for one that
   * must agree, since a word may move out of that unseen.
   */
  public boolean covers(Reading other) {
    if (other.same != null && !other.same.equals(same)) {
      return false;
    } else if (columns != null || other.columns != null) {
      return Objects.equals(byRole, other.byRole)
          && fields.containsAll(other.fields)
          && hasTheMapsOf(other);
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

  /** The roles that count or must agree. None if it reads fields. */
  public Stream<ColumnRole> roles() {
    return byRole == null
        ? Stream.empty()
        : Stream.of(ColumnRole.values()).filter(it -> counts(it) || needsToAgree(it));
  }

  /** As {@link #vouchesFor}, for one of the other's {@link #roles} in one office's records. */
  public boolean vouchesForRole(ColumnRole role, String office, Reading other) {
    List<ColumnRole> whole = List.of(role.whole());
    return columns != null
        && other.columns != null
        && Objects.equals(byRole, other.byRole)
        && columns.at(office).forRoles(whole).equals(other.columns.at(office).forRoles(whole))
        && (showsTheWordsOf(role)
            || showsTheWordsOf(role.whole())
            || (counts(role) && !other.needsToAgree(role) && tokenisesLike(other)));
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
    boolean asWritten = values == Values.AS_WRITTEN;
    int code =
        revision == 0
            ? (asWritten ? AS_WRITTEN : 0)
            : revision + (asWritten ? REVISED_AS_WRITTEN : 1);
    out.text(tokeniser).list(fields, out::text);
    out.number(code + (same == null ? 0 : WITH_AGREEMENT) + (byRole == null ? 0 : BY_ROLE));
    if (same != null) {
      same.write(out);
    }
    return byRole == null ? out : Objects.requireNonNull(columns).write(byRole.write(out));
  }

  static Reading read(ByteReader in) {
    String tokeniser = in.text();
    List<String> fields = in.list(in::text);
    int stored = in.below(2 * BY_ROLE);
    int code = stored % WITH_AGREEMENT;
    Values values =
        code == AS_WRITTEN || code > REVISED_AS_WRITTEN ? Values.AS_WRITTEN : Values.CANONICAL;
    int revision = code > REVISED_AS_WRITTEN ? code - REVISED_AS_WRITTEN : Math.max(0, code - 1);
    if (revision > MatchSettings.LATEST_REVISION) {
      throw ByteReader.malformed("an unknown reading of values");
    }
    Agreement same = (stored & WITH_AGREEMENT) == 0 ? null : Agreement.read(in);
    ByRole byRole = stored < BY_ROLE ? null : ByRole.read(in);
    ColumnMaps columns = byRole == null ? null : ColumnMaps.read(in);
    return new Reading(tokeniser, fields, values, revision, same, byRole, columns);
  }

  private boolean showsTheWordsOf(ColumnRole role) {
    return needsToAgree(role) || (counts(role) && settings().gramLength() == 0);
  }

  private boolean counts(ColumnRole role) {
    return fields.contains(role.toString());
  }

  private boolean needsToAgree(ColumnRole role) {
    return same != null && same.reads(role.toString());
  }

  private boolean hasTheMapsOf(Reading other) {
    Stream<String> offices = Objects.requireNonNull(other.columns).offices().stream();
    return of(other.settings().withColumns(columns)).among(offices).equals(other);
  }
}
