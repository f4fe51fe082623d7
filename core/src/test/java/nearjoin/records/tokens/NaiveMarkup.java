package nearjoin.records.tokens;

import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jsoup.nodes.Entities;
import org.jsoup.parser.Parser;

/** Step 3 of the {@link NaiveTokeniser}. */
final class NaiveMarkup {
  private static final Pattern REFERENCE =
      Pattern.compile(
          "(?i)&(?:amp;){0,3}(#\\d{1,7}|#x\\p{XDigit}{1,6}|[a-z]\\p{Alnum}{1,31});|_x(\\p{XDigit}{4})_");
  private static final String INLINE = "a|b|big|em|font|i|small|span|strong|sub|sup|u";
  private static final String BLOCK =
      "blockquote|body|br|center|div|h[1-6]|hr|html|img|li|ol|p|pre|table|tbody|td|th|thead|tr|ul";

  private NaiveMarkup() {}

  static String strip(String text) {
    return REFERENCE
        .matcher(text)
        .replaceAll(found -> Matcher.quoteReplacement(decode(found)))
        .replaceAll(tag(INLINE) + "|\\x1B\\[[0-9;]*m", "")
        .replaceAll(tag(BLOCK), " ");
  }

  private static String tag(String names) {
    return "(?i:</?(" + names + ")(\\s*/?|\\s+[a-z-]+=[^<>]*)>)";
  }

  private static String decode(MatchResult found) {
    String name = found.group(1);
    if (name == null) {
      return Character.toString(Integer.parseInt(found.group(2), 16));
    } else if (name.startsWith("#")) {
      return Parser.unescapeEntities("&" + name + ";", false);
    }
    String known = Entities.isNamedEntity(name) ? name : name.toLowerCase(Locale.ROOT);
    return Entities.isNamedEntity(known) ? Entities.getByName(known) : "&" + name + ";";
  }
}
