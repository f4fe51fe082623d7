package nearjoin.client.ingest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import nearjoin.common.json.Json;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.records.tokens.ValidRecord;

/**
 * Tells corrections from another table that happens to use the same ids. A correction keeps its
 * record's fields, or else, if the columns were renamed, its words.
 */
final class TableComparison {
  private static final int NAMES_SHOWN = 5;

  private final Tokeniser tokeniser = new Tokeniser(MatchSettings.DEFAULT);
  private final Set<String> heldNames = new TreeSet<>();
  private final Set<String> newNames = new TreeSet<>();
  private long replaced;
  private long unlike;
  private String example = "";

  void add(JsonNode heldRecord, ValidRecord record) {
    byte[] held = Json.bytes(heldRecord.<ObjectNode>deepCopy().without(ValidRecord.ID));
    Set<String> before = new HashSet<>(tokeniser.tokenise(held).tokens());
    List<String> after = tokeniser.tokenise(record.fields()).tokens();
    replaced++;
    if (2 * after.stream().filter(before::contains).count()
        < Math.min(before.size(), after.size())) {
      example = unlike++ == 0 ? record.id() : example;
      addNames(held, heldNames);
      addNames(record.fields(), newNames);
    }
  }

  /** Why the file seems to be another table. */
  Optional<String> refusal() {
    long shared = heldNames.stream().filter(newNames::contains).count();
    if (!mostlyUnlike() || 2 * shared > Math.min(heldNames.size(), newNames.size())) {
      return Optional.empty();
    }
    return Optional.of(
        """
        The file would replace records of another table that have the same ids, such as '%s': they \
        have the fields %s, and it has %s. Keep the tables apart with --id-prefix, or if it is meant, add --force."""
            .formatted(example, firstOf(heldNames), firstOf(newNames)));
  }

  /** Under the same columns it may as well be a thorough correction, which must load. */
  Optional<String> note() {
    return mostlyUnlike()
        ? Optional.of(
            """
            Records were replaced by quite different ones, such as '%s'. If the file is another table, \
            load the first again with --force, and this one with --id-prefix."""
                .formatted(example))
        : Optional.empty();
  }

  private boolean mostlyUnlike() {
    return 2 * unlike > replaced;
  }

  private static void addNames(byte[] fields, Set<String> names) {
    Fields.valuesByField(fields).keySet().forEach(name -> names.add(name.toLowerCase(Locale.ROOT)));
  }

  private static List<String> firstOf(Set<String> names) {
    return names.stream().limit(NAMES_SHOWN).toList();
  }
}
