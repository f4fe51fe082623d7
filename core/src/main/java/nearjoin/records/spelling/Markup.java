package nearjoin.records.spelling;

import java.util.HexFormat;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jsoup.parser.Parser;

/**
 * Removes what web forms, workbooks and terminals leave in text. An HTML parser would take {@code
 * <unsurveyed>} for a tag and lose the word, so only the usual tags count as such.
 */
public final class Markup {
  private static final Pattern ESCAPE =
      Pattern.compile(
          "(?i)&(?:amp;){0,3}(#[0-9]{1,7}|#x[0-9a-f]{1,6}|[a-z][a-z0-9]{1,31});|_x([0-9a-f]{4})_");

  private static final char ESCAPE_KEY = 0x1B;
  private static final String WITHIN_WORDS = "a|b|big|em|font|i|small|span|strong|sub|sup|u";
  private static final String BETWEEN_WORDS =
      "blockquote|body|br|center|div|h[1-6]|hr|html|img|li|ol|p|pre|table|tbody|td|th|thead|tr|ul";
  private static final Pattern TAG =
      Pattern.compile(
          "(?i)</?(?:(%s)|%s)(?:\\s++[a-z-]++=[^<>]*+|\\s*+/?)>|(\\e\\[[0-9;]*+m)"
              .formatted(WITHIN_WORDS, BETWEEN_WORDS));

  private Markup() {}

  public static boolean mayStartAt(char c) {
    return c == '&' || c == '<' || c == '_' || c == ESCAPE_KEY;
  }

  public static String remove(String text) {
    return remove(MappedText.of(text.toCharArray(), 0, text.length(), false)).toString();
  }

  public static MappedText remove(MappedText text) {
    for (int at = 0; at < text.length(); at++) {
      if (mayStartAt(text.chars()[at])) {
        return replaceAll(
            replaceAll(text, ESCAPE, Markup::unescape),
            TAG,
            tag -> tag.group(1) == null && tag.group(2) == null ? " " : "");
      }
    }
    return text;
  }

  private static String unescape(MatchResult escape) {
    if (escape.group(2) != null) {
      return String.valueOf((char) HexFormat.fromHexDigits(escape.group(2)));
    }
    String entity = "&" + escape.group(1) + ";";
    String decoded = Parser.unescapeEntities(entity, true);
    // Registries that keep text in capitals do that to its entities too.
    return decoded.equals(entity)
        ? Parser.unescapeEntities(entity.toLowerCase(Locale.ROOT), true)
        : decoded;
  }

  private static MappedText replaceAll(
      MappedText text, Pattern pattern, Function<MatchResult, String> replacement) {
    MappedText result = text.successor();
    Matcher found = pattern.matcher(text.toString());
    int copied = 0;
    while (found.find()) {
      result.copy(text, copied, found.start());
      result.replace(text, found.start(), found.end(), replacement.apply(found));
      copied = found.end();
    }
    result.copy(text, copied, text.length());
    return result;
  }
}
