package nearjoin.cli.runs;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The settings that say what makes two records a pair. */
final class MatchOptions {
  @Option(
      names = "--threshold",
      paramLabel = "T",
      description = "The least similarity, such as 0.8.")
  @Nullable String threshold;

  @Option(names = "--tokeniser", paramLabel = "NAME", description = "words, or qgram:N.")
  @Nullable String tokeniser;

  @Option(
      names = "--fields",
      paramLabel = "NAME",
      split = ",",
      description = "The fields that count.")
  @Nullable List<String> fields;

  @Option(names = "--all-fields", description = "Let every field count.")
  boolean allFields;

  @Option(
      names = "--values",
      paramLabel = "canonical|as-written",
      description = "Whether 18.00 is 18, and so for dates and truth values.")
  @Nullable String values;

  /** Those that were given, as the API names them. */
  ObjectNode given() {
    if (allFields && fields != null) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "Give --fields or --all-fields, not both.");
    }
    ObjectNode given =
        Json.object().put("threshold", threshold).put("tokeniser", tokeniser).put("values", values);
    given.set("fields", Json.MAPPER.valueToTree(fields));
    if (allFields) {
      reset("fields", given);
    }
    return given.removeNulls();
  }

  /** Has the request bring a setting back to its default. */
  static void reset(String setting, ObjectNode request) {
    request.withArrayProperty("reset").add(setting);
  }
}
