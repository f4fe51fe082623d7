package nearjoin.cli.runs;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.records.tokens.Rule;
import nearjoin.records.tokens.RulesJson;

/** A file of rules, as {@link RulesJson} defines them. */
public final class RulesFile {
  /** Leaves room for indentation and for UTF-16. */
  private static final int MAX_BYTES = 64 * RulesJson.MAX_BYTES;

  private RulesFile() {}

  /** Refuses bad rules with the file's name. The parser knows byte order marks and UTF-16. */
  public static List<Rule> read(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] json = in.readNBytes(MAX_BYTES + 1);
      if (json.length > MAX_BYTES) {
        throw new NearjoinException(ErrorCode.OVER_LIMIT, "It is far too large to hold rules.");
      }
      return RulesJson.parse(
          Json.MAPPER.reader().with(StreamReadFeature.STRICT_DUPLICATE_DETECTION).readTree(json));
    } catch (JsonProcessingException e) {
      String line = e.getLocation() == null ? "" : ":" + e.getLocation().getLineNr();
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, file + line + ": This is not valid JSON. " + e.getOriginalMessage());
    } catch (NearjoinException e) {
      throw new NearjoinException(e.code(), file + ": " + e.getMessage());
    }
  }
}
