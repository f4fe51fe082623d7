package nearjoin.records.tokens;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * The fields in which two records must have the same set of words to be a pair: a rule's {@code
 * same}. The words are whole under any tokeniser, since two dates can have one set of q-grams.
 *
 * @param fields each with all its names. A record's words under those are taken together
 * @param none placeholders. A value that has just the words of one counts as no value
 */
public record Agreement(
    @JsonProperty("fields") List<List<String>> fields, @JsonProperty("none") List<String> none) {
  /** Names how {@link AgreedWords} reads and tags. Change it with anything that alters a tag. */
  static final String VERSION = "agreement-2";

  /** Each costs a pass over every record. */
  private static final int MOST_FIELDS = 8;

  public Agreement {
    fields = fields.stream().map(List::copyOf).toList();
    none = List.copyOf(none);
    if (fields.isEmpty() || fields.size() > MOST_FIELDS) {
      throw MatchSettings.refusal(
          "'same' takes 1 to %d fields; found %d. Put the names of one field in a list of their own."
              .formatted(MOST_FIELDS, fields.size()));
    }
    for (List<String> names : fields) {
      if (names.isEmpty()
          || names.stream().anyMatch(it -> it.isBlank() || it.equalsIgnoreCase(ValidRecord.ID))) {
        throw MatchSettings.refusal(
            "Each field under 'same' needs a name, and 'id' cannot be one.");
      }
    }
  }

  /** Whether this top-level field is among them. A name covers its repeats. */
  public boolean reads(String field) {
    return names().anyMatch(name -> Tokeniser.isNameOf(field, name));
  }

  /** Some fields for a sentence, such as "dob/Born and postcode". */
  public static String inWords(List<List<String>> fields) {
    return fields.stream().map(it -> String.join("/", it)).collect(Collectors.joining(" and "));
  }

  Stream<String> names() {
    return fields.stream().flatMap(List::stream);
  }

  public ByteWriter write(ByteWriter out) {
    return out.list(fields, names -> out.list(names, out::text)).list(none, out::text);
  }

  public static Agreement read(ByteReader in) {
    return new Agreement(in.list(() -> in.list(in::text)), in.list(in::text));
  }
}
