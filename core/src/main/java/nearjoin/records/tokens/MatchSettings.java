package nearjoin.records.tokens;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.roles.ColumnMap;
import nearjoin.records.roles.ColumnMaps;
import nearjoin.records.roles.ColumnRole;
import nearjoin.records.roles.RoleReader;
import nearjoin.records.roles.RoleRevision;
import org.jspecify.annotations.Nullable;

/**
 * What makes two records a pair: a cluster's settings, or those of one of its rules. Records are
 * compared under each of {@link #byRule}.
 *
 * @param tokeniser {@code words} or {@code qgram:N}
 * @param fields the top-level fields that count, in any letter case; empty means all
 * @param rule the name of the rule that these settings are of, or {@link Rule#NONE}
 * @param coverage that rule's, or null for all records. Any other record has no tokens
 * @param rules a cluster's. If there are any, the other settings only fill in what they leave out
 * @param revision of the reading of values. A cluster takes a new one only once all its nodes know
 *     it, and a kept run stays on its own. It is the earliest that reads alike under these settings
 * @param same that rule's, or null. With a coverage, a record that lacks such a field is not
 *     covered
 * @param byRole null unless that rule's fields, coverage and agreement name roles
 * @param columns the offices' maps, if any rule names roles. See {@link #at}
 */
public record MatchSettings(
    @JsonProperty("threshold") Threshold threshold,
    @JsonProperty("tokeniser") String tokeniser,
    @JsonProperty("fields") List<String> fields,
    @JsonProperty("values") Values values,
    @JsonProperty("rule") @JsonInclude(JsonInclude.Include.NON_EMPTY) String rule,
    @JsonProperty("coverage") @Nullable Coverage coverage,
    @JsonProperty("rules") @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Rule> rules,
    @JsonProperty("revision") @JsonInclude(JsonInclude.Include.NON_DEFAULT) int revision,
    @JsonProperty("same") @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Agreement same,
    @JsonProperty("byRole") @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ByRole byRole,
    @JsonProperty("columns") @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable ColumnMaps columns) {
  /**
   * Mends the roles' normal forms, and takes only whole values for placeholders. Other settings
   * stay at revision 1, and so resend nothing. Revision 0 took a lone T or F for a truth value, and
   * knew fewer forms of a shape.
   */
  public static final int ROLES_REVISION = 2;

  /** Roles take the fields' spellings, and drop less. Only rules by roles take it. */
  public static final int SPELT_ROLES_REVISION = 3;

  /**
   * A time's fraction loses its last zeros in any word. Only rules by fields take it. It would have
   * an upgraded cluster resend all signatures, so such a cluster takes it only by a setting.
   */
  public static final int TIMES_REVISION = 4;

  public static final int LATEST_REVISION = TIMES_REVISION;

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
    rule = Objects.requireNonNullElse(rule, Rule.NONE);
    rules = List.copyOf(Objects.requireNonNullElse(rules, List.of()));
    if (revision < 0 || revision > LATEST_REVISION) {
      throw refusal("This release lacks revision " + revision + " of the tokeniser. Upgrade it.");
    }
    revision = earliestLike(revision, values, same, byRole, rules);
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (Rule each : rules) {
      if (!names.add(each.name())) {
        throw refusal("Two rules are named '" + each.name() + "'.");
      }
    }
  }

  public MatchSettings(Threshold threshold, String tokeniser, List<String> fields, Values values) {
    this(
        threshold,
        tokeniser,
        fields,
        values,
        Rule.NONE,
        null,
        List.of(),
        LATEST_REVISION,
        null,
        null,
        null);
  }

  public MatchSettings(Threshold threshold, String tokeniser, List<String> fields) {
    this(threshold, tokeniser, fields, Values.CANONICAL);
  }

  public MatchSettings with(Values other) {
    return new MatchSettings(
        threshold,
        tokeniser,
        fields,
        other,
        rule,
        coverage,
        rules,
        nextRevision(),
        same,
        byRole,
        columns);
  }

  public MatchSettings withRules(List<Rule> others) {
    return new MatchSettings(
        threshold,
        tokeniser,
        fields,
        values,
        rule,
        coverage,
        others,
        nextRevision(),
        same,
        byRole,
        columns);
  }

  public MatchSettings inRevision(int other) {
    return new MatchSettings(
        threshold, tokeniser, fields, values, rule, coverage, rules, other, same, byRole, columns);
  }

  /**
   * What people chose, without the revision that an upgrade brings. Compare this to know a rule, or
   * to blame a change of settings. To reuse tokens, ask {@link #makesTheTokensOf}.
   */
  public MatchSettings asChosen() {
    return inRevision(0);
  }

  /** With null, tokens are the plain words or q-grams that people are shown. */
  public MatchSettings withSame(@Nullable Agreement other) {
    return new MatchSettings(
        threshold,
        tokeniser,
        fields,
        values,
        rule,
        coverage,
        rules,
        nextRevision(),
        other,
        byRole,
        columns);
  }

  public MatchSettings withRoles(@Nullable ByRole other, @Nullable ColumnMaps maps) {
    return new MatchSettings(
        threshold,
        tokeniser,
        fields,
        values,
        rule,
        coverage,
        rules,
        nextRevision(),
        same,
        other,
        maps);
  }

  /** With null, these are the terms that all offices share, and no record can be read. */
  public MatchSettings withColumns(@Nullable ColumnMaps maps) {
    return withRoles(byRole, maps);
  }

  /**
   * These settings for one office's records. Under a rule by roles, only such settings can read a
   * record, and they change only with the part of that office's map which they use.
   */
  public MatchSettings at(String office) {
    return columns == null ? this : through(mapOf(office));
  }

  /** As {@link #at}, for the office that has this map. Null is for a rule that names fields. */
  public MatchSettings through(@Nullable ColumnMap map) {
    return withColumns(map == null ? null : ColumnMaps.everywhere(map));
  }

  /** The part of an office's map that is used, or null if no rule names roles. */
  public @Nullable ColumnMap mapOf(String office) {
    return columns == null ? null : columns.at(office).forRoles(namedRoles());
  }

  /** Whether any rule names roles. */
  public boolean readsRoles() {
    return hasRoles(byRole, rules);
  }

  /** Takes a rule by roles, {@link #at} one office. */
  public RoleReader roleReader() {
    return new RoleReader(
        Objects.requireNonNull(columns, "a rule by roles needs its office's map").sole(),
        Objects.requireNonNull(byRole).none(),
        revision >= SPELT_ROLES_REVISION
            ? RoleRevision.THIRD
            : revision == ROLES_REVISION ? RoleRevision.SECOND : RoleRevision.FIRST,
        CountedValues::in);
  }

  /** Reads the whole words of some fields of any record, spelt as these settings do. */
  public MatchSettings wordsOf(List<String> names) {
    return new MatchSettings(threshold, tokeniserOf(0), names, values).inRevision(revision);
  }

  /** Whether any rule has fields that must agree. */
  public boolean hasAgreement() {
    return same != null || rules.stream().anyMatch(it -> it.same() != null);
  }

  /** Whether this top-level field is one that must agree. */
  public boolean mustAgreeIn(String field) {
    return same != null && same.reads(field);
  }

  /**
   * Whether this rule's tokens rest on a top-level field, in any office of which it has the map.
   */
  public boolean readsField(String field) {
    if (columns != null) {
      List<ColumnRole> named = namedRoles();
      return columns.all().stream()
          .anyMatch(it -> !Collections.disjoint(it.map().rolesOf(field), named));
    }
    return fields.isEmpty()
        || mustAgreeIn(field)
        || fields.stream().anyMatch(it -> Tokeniser.isNameOf(field, it));
  }

  /** The same reading of fields, for any record. */
  public MatchSettings withoutCoverage() {
    return new MatchSettings(threshold, tokeniser, fields, values)
        .withSame(same)
        .withRoles(byRole, columns)
        .inRevision(revision);
  }

  /** Whether a record that both cover has the same tokens under both. */
  public boolean makesTheTokensOf(MatchSettings other) {
    return tokeniser.equals(other.tokeniser)
        && fields.equals(other.fields)
        && values == other.values
        && revision == other.revision
        && Objects.equals(same, other.same)
        && Objects.equals(byRole, other.byRole)
        && Objects.equals(columnsDigest(), other.columnsDigest());
  }

  /** Names the maps, or is null if there are none. */
  public @Nullable String columnsDigest() {
    return columns == null ? null : columns.digest();
  }

  /**
   * Of a cluster's rules, one that gives every pair of records the score that this rule does. Of
   * several, that with the lowest threshold.
   */
  public Optional<MatchSettings> scoringAlikeIn(MatchSettings cluster) {
    return cluster.byRule().stream()
        .filter(it -> makesTheTokensOf(it) && limits().equals(it.limits()))
        .reduce((one, other) -> one.threshold.isAtMost(other.threshold) ? one : other);
  }

  /** The names of this cluster's rules that may have pairs which no earlier rule has scored. */
  public List<String> rulesUnscoredBy(MatchSettings earlier) {
    return byRule().stream()
        .filter(
            own ->
                own.scoringAlikeIn(earlier)
                    .filter(it -> it.threshold.isAtMost(own.threshold))
                    .isEmpty())
        .map(MatchSettings::rule)
        .toList();
  }

  /** Each rule's own settings, in the rules' order. Without rules, these settings alone. */
  public List<MatchSettings> byRule() {
    return rules.isEmpty() ? List.of(this) : rules.stream().map(it -> it.settingsIn(this)).toList();
  }

  /** The one of {@link #byRule} that has this name. */
  public Optional<MatchSettings> ofRule(String name) {
    return byRule().stream().filter(it -> it.rule.equals(name)).findAny();
  }

  /** The fields that any rule counts, chooses its records by, or needs to agree. */
  public List<String> namedFields() {
    return byRule().stream()
        .filter(it -> it.byRole == null)
        .flatMap(MatchSettings::names)
        .distinct()
        .toList();
  }

  /** Takes the fields of a {@link ValidRecord}. */
  public boolean covers(byte[] record) {
    return filter().test(record)
        && (coverage == null || new AgreedWords(this).lackedBy(record).isEmpty());
  }

  /** Whether the record has a value in one of {@link #namedFields}, as that name is compared. */
  public boolean hasField(byte[] record, String name) {
    boolean counted =
        fields.contains(name) || rules.stream().anyMatch(it -> it.readsTokensFrom(name));
    String folded = LetterCase.fold(name);
    Predicate<String> named =
        counted ? it -> Tokeniser.isNameOf(it, name) : it -> LetterCase.fold(it).equals(folded);
    return Fields.valuesByField(record, named).values().stream()
        .anyMatch(values -> !values.isEmpty());
  }

  /** The {@link Coverage} alone, for many records. */
  Predicate<byte[]> filter() {
    if (byRole != null) {
      return new RoleTokeniser(this)::meetsConditions;
    }
    return coverage == null ? _ -> true : new CoverageFilter(coverage);
  }

  /** For code that would otherwise pass a cluster's rules over unseen. */
  MatchSettings requireOneRule() {
    if (!rules.isEmpty()) {
      throw new IllegalArgumentException("Records are compared under one rule at a time.");
    }
    return this;
  }

  /** The roles that any rule counts, chooses its records by, or needs to agree. */
  public List<ColumnRole> namedRoles() {
    return byRule().stream()
        .filter(it -> it.byRole != null)
        .flatMap(MatchSettings::names)
        .map(it -> ColumnRole.parse(it).whole())
        .toList();
  }

  /** The fields or roles that this one rule names. */
  public Stream<String> names() {
    return Stream.concat(
        Stream.concat(fields.stream(), same == null ? Stream.empty() : same.names()),
        coverage == null ? Stream.empty() : coverage.fields());
  }

  /** For settings that are made from these: the latest that reads as these do. */
  private int nextRevision() {
    return IntStream.rangeClosed(revision, LATEST_REVISION)
        .filter(it -> earliestLike(it, values, same, byRole, rules) == revision)
        .max()
        .orElseThrow();
  }

  private static int earliestLike(
      int revision,
      Values values,
      @Nullable Agreement same,
      @Nullable ByRole byRole,
      List<Rule> rules) {
    if (revision >= TIMES_REVISION && byRole == null && readsCanonically(values, rules)) {
      return revision;
    } else if (revision >= ROLES_REVISION && hasRoles(byRole, rules)) {
      return Math.min(revision, SPELT_ROLES_REVISION);
    } else if (revision >= ROLES_REVISION
        && (hasPlaceholders(same) || rules.stream().anyMatch(it -> hasPlaceholders(it.same())))) {
      return ROLES_REVISION;
    }
    return readsCanonically(values, rules) ? Math.min(revision, 1) : 0;
  }

  private static boolean hasRoles(@Nullable ByRole byRole, List<Rule> rules) {
    return byRole != null || rules.stream().anyMatch(it -> it.byRole() != null);
  }

  private static boolean hasPlaceholders(@Nullable Agreement same) {
    return same != null && !same.none().isEmpty();
  }

  private static boolean readsCanonically(Values values, List<Rule> rules) {
    return values == Values.CANONICAL
        || rules.stream().anyMatch(it -> it.values() == Values.CANONICAL);
  }

  private Optional<Coverage> limits() {
    return Optional.ofNullable(coverage).filter(it -> !it.coversAll());
  }

  static String tokeniserOf(int gramLength) {
    return gramLength == 0 ? "words" : QGRAM + gramLength;
  }

  /** The characters in a q-gram, or 0 if tokens are whole words. */
  public int gramLength() {
    return tokeniser.startsWith(QGRAM) ? Integer.parseInt(tokeniser.substring(QGRAM.length())) : 0;
  }

  static NearjoinException refusal(String message) {
    return new NearjoinException(ErrorCode.BAD_INPUT, message);
  }
}
