package nearjoin.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import nearjoin.client.sync.SourceTable;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/**
 * All of an office's sources in one JSON file. A source's keys are the command's own options, so
 * the two cannot drift apart. Keys beside {@code sources} hold for each source that lacks them.
 */
final class SourcesFile {
  private SourcesFile() {}

  static List<SourceTable> read(Path file, @Nullable Duration pause) throws IOException {
    if (!(parse(file) instanceof ObjectNode shared) || !shared.path("sources").has(0)) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, file + " needs a list of 'sources'.");
    }
    List<SourceTable> sources = new ArrayList<>();
    for (JsonNode own : shared.remove("sources")) {
      ObjectNode keys = shared.deepCopy();
      own.forEachEntry(keys::set);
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

  private static JsonNode parse(Path file) throws IOException {
    try {
      return Json.MAPPER.readTree(Files.readString(file));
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
          if (parser.getCommandSpec().findOption(option) == null) {
            throw new NearjoinException(ErrorCode.BAD_INPUT, "There is no key '" + key + "'.");
          }
          for (JsonNode value : values.isArray() ? values : List.of(values)) {
            arguments.add(option + "=" + value.asText());
          }
        });
    parser.parseArgs(arguments.toArray(String[]::new));
    return options;
  }
}
