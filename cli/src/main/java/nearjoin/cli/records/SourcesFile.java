package nearjoin.cli.records;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import nearjoin.cli.text.Units;
import nearjoin.client.sync.SourceTable;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

/**
 * All of an office's sources in one JSON file. A source's keys are the command's own options, so
 * the two cannot drift apart. Keys beside {@code sources} hold for each source.
 */
final class SourcesFile {
  /** A source adds to these lists. Replacing them could save a column that must stay out. */
  private static final Set<String> ADDING_KEYS =
      Set.of("exclude", "null", "strip_zeros", "date_columns", "booleans");

  static final Set<String> SHARED_OPTIONS = Set.of("--max-age", "--follow", "--full-pass-every");

  private SourcesFile() {}

  /** The command line's {@link #SHARED_OPTIONS} take the place of those at the top. */
  static List<SourceTable> read(Path file, SourceOptions given, @Nullable Duration pause)
      throws IOException {
    if (!(parse(file) instanceof ObjectNode shared) || !shared.path("sources").has(0)) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, file + " needs a list of 'sources'.");
    }
    if (given.maxAge != null) {
      shared.put("max_age", given.maxAge.toSeconds() + "s");
    }
    if (given.fullPassEvery != null) {
      shared.put("full_pass_every", given.fullPassEvery.toSeconds() + "s");
    }
    if (given.follow) {
      shared.put("follow", true);
    }
    List<SourceTable> sources = new ArrayList<>();
    for (JsonNode own : shared.remove("sources")) {
      if (!own.isObject()) {
        throw new NearjoinException(ErrorCode.BAD_INPUT, file + ": Each source is a JSON object.");
      }
      ObjectNode keys = shared.deepCopy();
      own.forEachEntry((key, value) -> override(keys, key, value));
      try {
        sources.add(options(keys, file).source(pause));
      } catch (CommandLine.ParameterException | NearjoinException e) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT,
            "%s, source %d: %s".formatted(file, sources.size() + 1, e.getMessage()));
      }
    }
    return SourceTable.together(sources);
  }

  private static void override(ObjectNode keys, String key, JsonNode own) {
    if (ADDING_KEYS.contains(key.replace('-', '_')) && !own.isNull()) {
      keys.set(key, keys.arrayNode().addAll(valuesOf(keys.path(key))).addAll(valuesOf(own)));
    } else {
      keys.set(key, own);
    }
  }

  /** Null leaves a key unset. */
  private static List<JsonNode> valuesOf(JsonNode node) {
    return (node.isArray() ? node.valueStream() : Stream.of(node))
        .filter(value -> !value.isNull() && !value.isMissingNode())
        .toList();
  }

  private static JsonNode parse(Path file) throws IOException {
    try {
      return Json.MAPPER.readTree(Files.readAllBytes(file));
    } catch (JsonProcessingException e) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "%s:%d: This is not valid JSON.".formatted(file, e.getLocation().getLineNr()));
    }
  }

  private static SourceOptions options(ObjectNode keys, Path file) {
    SourceOptions options = new SourceOptions();
    CommandLine parser =
        new CommandLine(options)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .registerConverter(Duration.class, Units::duration)
            .registerConverter(Path.class, file::resolveSibling);
    List<String> arguments = new ArrayList<>();
    keys.forEachEntry(
        (key, values) -> {
          String option = "--" + key.replace('_', '-');
          // The parser's own message would show the value, which may be a password.
          OptionSpec known = parser.getCommandSpec().findOption(option);
          if (known == null) {
            throw new NearjoinException(ErrorCode.BAD_INPUT, "There is no key '" + key + "'.");
          }
          for (JsonNode value : valuesOf(values)) {
            if (value.isContainerNode()) {
              throw new NearjoinException(
                  ErrorCode.BAD_INPUT, "The key '" + key + "' takes a value or a list of values.");
            }
            // In a JSON list, a comma separates nothing.
            boolean whole = values.isArray() && !known.splitRegex().isEmpty();
            arguments.add(
                option + "=" + (whole ? ListItem.escaped(value.asText()) : value.asText()));
          }
        });
    parser.parseArgs(arguments.toArray(String[]::new));
    return options;
  }
}
