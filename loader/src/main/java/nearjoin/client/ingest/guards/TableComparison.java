package nearjoin.client.ingest.guards;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.records.tokens.ValidRecord;

/**
 * Tells corrections from another table that happens to use the same ids. A correction keeps most of
 * its record's words, and an export of the same table leaves most records alone.
 */
public final class TableComparison {
  private static final int NAMES_SHOWN = 5;
  private static final int NAMES_COMPARED = 200;

  /** So many records may be rewritten from the ground up, as by a sale, without being a table. */
  private static final int THOROUGH_CORRECTIONS = 10;

  /**
   * A held record, and the one that would replace it.
   *
   * @param unlike whether they share under half their words. Only then are their fields named
   */
  record Replacement(String id, boolean unlike, List<String> heldNames, List<String> newNames) {}

  private final Tokeniser tokeniser = new Tokeniser(MatchSettings.DEFAULT);
  private final Set<String> heldNames = new TreeSet<>();
  private final Set<String> newNames = new TreeSet<>();
  private long held;
  private long replaced;
  private long unlike;
  private String example = "";

  Replacement compare(ValidRecord heldRecord, ValidRecord record) {
    Set<String> before = new HashSet<>(tokeniser.tokenise(heldRecord.fields()).tokens());
    List<String> after = tokeniser.tokenise(record.fields()).tokens();
    long shared = after.stream().filter(before::contains).count();
    return 2 * shared < Math.min(before.size(), after.size())
        ? new Replacement(record.id(), true, names(heldRecord), names(record))
        : new Replacement(record.id(), false, List.of(), List.of());
  }

  /** {@code sameIds} counts the file's records that the office holds, equal or not. */
  void add(long sameIds, List<Replacement> replacements) {
    held += sameIds;
    replaced += replacements.size();
    for (Replacement one : replacements) {
      if (one.unlike) {
        example = unlike++ == 0 ? one.id : example;
        heldNames.addAll(one.heldNames);
        newNames.addAll(one.newNames);
      }
    }
  }

  long held() {
    return held;
  }

  public void requireSameTable(long officeRecords) {
    Optional<String> sign = signOfAnotherTable(officeRecords);
    if (sign.isPresent()) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          """
          The file would replace records of another table that have the same ids, %s. \
          Keep the tables apart with --id-prefix, or if it is meant, add --force."""
              .formatted(sign.get()));
    }
  }

  public Optional<String> signOfAnotherTable(long officeRecords) {
    long shared = heldNames.stream().filter(newNames::contains).count();
    if (2 * unlike > replaced && 2 * shared <= Math.min(heldNames.size(), newNames.size())) {
      return Optional.of(
          "such as '%s': they have the fields %s, and it has %s"
              .formatted(example, firstOf(heldNames), firstOf(newNames)));
    }
    return unlike > THOROUGH_CORRECTIONS || (unlike > 1 && 2 * unlike > officeRecords)
        ? signOfOtherRecords()
        : Optional.empty();
  }

  /** Whether most of those compared would become quite different ones, however few they are. */
  private Optional<String> signOfOtherRecords() {
    return 2 * unlike > held
        ? Optional.of(
            "such as '%s': %d of the %d compared share under half their words"
                .formatted(example, unlike, held))
        : Optional.empty();
  }

  /** About the few thorough corrections that are let through. */
  public Optional<String> note() {
    return 2 * unlike > held
        ? Optional.of("Records were replaced by quite different ones, such as '" + example + "'.")
        : Optional.empty();
  }

  private static List<String> names(ValidRecord record) {
    return Fields.valuesByField(record.fields()).keySet().stream()
        .limit(NAMES_COMPARED)
        .map(name -> name.toLowerCase(Locale.ROOT))
        .toList();
  }

  private static List<String> firstOf(Set<String> names) {
    return names.stream().limit(NAMES_SHOWN).toList();
  }
}
