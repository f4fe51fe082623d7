package nearjoin.server.api.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Splits a request's address before decoding it, so that an id may hold any character. */
final class UrlParts {
  private UrlParts() {}

  static List<String> segments(String rawPath) {
    return Arrays.stream(rawPath.split("/", -1))
        .map(segment -> decode(segment.replace("+", "%2B")))
        .toList();
  }

  static Map<String, String> query(String rawQuery) {
    Map<String, String> parameters = new HashMap<>();
    for (String parameter : rawQuery.split("&", -1)) {
      String[] sides = parameter.split("=", 2);
      String name = decode(sides[0]);
      if (!parameter.isEmpty()
          && parameters.put(name, sides.length == 2 ? decode(sides[1]) : "") != null) {
        throw Request.badInput("The parameter '" + name + "' is given twice.");
      }
    }
    return parameters;
  }

  /** Decodes to bytes first: URLDecoder would quietly turn bad UTF-8 into another record's id. */
  private static String decode(String encoded) {
    try {
      // Jetty has read any bytes that were not percent-encoded as UTF-8.
      String oneCharacterAByte = new String(encoded.getBytes(UTF_8), ISO_8859_1);
      byte[] bytes = URLDecoder.decode(oneCharacterAByte, ISO_8859_1).getBytes(ISO_8859_1);
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException | IllegalArgumentException e) {
      throw Request.badInput("The address is not percent-encoded UTF-8.");
    }
  }
}
