package nearjoin.cli.runs;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.records.tokens.RuleBook;
import nearjoin.records.tokens.RulesJson;

/** A file of rules, as {@link RuleBook} defines them. */
public final class RulesFile {
  /** Leaves room for indentation and for UTF-16. */
  private static final int MAX_BYTES = 16 * (RulesJson.MAX_BYTES + RuleBook.MAX_COLUMNS_BYTES);

  private RulesFile() {}

  /** Refuses bad rules with the file's name. The parser knows byte order marks and UTF-16. */
  public static RuleBook read(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] json = in.readNBytes(MAX_BYTES + 1);
      if (json.length > MAX_BYTES) {
        throw new NearjoinException(ErrorCode.OVER_LIMIT, "It is far too large to hold rules.");
      }
      return RuleBook.parse(
          Json.MAPPER.reader().with(StreamReadFeature.STRICT_DUPLICATE_DETECTION).readTree(json));
    } catch (JsonProcessingException e) {
      String line = e.getLocation() == null ? "" : ":" + e.getLocation().getLineNr();
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, file + line + ": This is not valid JSON. " + e.getOriginalMessage());
    } catch (NearjoinException e) {
      throw new NearjoinException(e.code(), file + ": " + e.getMessage());
    }
  }

  /** Without maps, it is the list of rules alone. */
  static JsonNode jsonOf(RuleBook book) {
    return book.columns() == null ? RulesJson.of(book.rules()) : book.toJson();
  }

  /** A rule or a map to a line, and still JSON, so that it can be saved, edited and given back. */
  static List<String> linesOf(RuleBook book) {
    JsonNode json = jsonOf(book);
    String text =
        json.isArray()
            ? listed(json)
            : "{\"columns\": "
                + listed(json.get("columns"))
                + ", \"rules\": "
                + listed(json.get("rules"))
                + "}";
    return text.lines().toList();
  }

  private static String listed(JsonNode list) {
    return list.isEmpty()
        ? "[]"
        : list.valueStream().map(it -> "  " + it).collect(Collectors.joining(",\n", "[\n", "\n]"));
  }
}
