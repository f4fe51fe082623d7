package nearjoin.docs;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A page of the reference, built block by block. */
final class Markdown {
  /** Either a code span, or a character that would be markup outside one. */
  private static final Pattern MARKUP = Pattern.compile("`[^`]*`|([<*\\\\\\[])");

  private final StringBuilder text = new StringBuilder();

  Markdown(String title, String source) {
    heading(1, title);
    block("`scripts/write-reference` generates this page from " + source + ". Do not edit it.");
  }

  void heading(int level, String title) {
    block("#".repeat(level) + " " + title);
  }

  /** Adds nothing if the text is blank. */
  void block(String markdown) {
    if (!markdown.isBlank()) {
      text.append(markdown.strip()).append("\n\n");
    }
  }

  /** Adds nothing if there are no rows. */
  void table(List<String> header, List<List<String>> rows) {
    if (!rows.isEmpty()) {
      row(header);
      row(Collections.nCopies(header.size(), "---"));
      rows.forEach(this::row);
      text.append('\n');
    }
  }

  private void row(List<String> cells) {
    for (String cell : cells) {
      text.append("| ").append(cell.strip().replace('\n', ' ').replace("|", "\\|")).append(' ');
    }
    text.append("|\n");
  }

  static String code(String text) {
    return "`" + text + "`";
  }

  /** For a heading of letters, digits, hyphens and spaces. */
  static String anchor(String heading) {
    return "#" + heading.toLowerCase(Locale.ROOT).replace(' ', '-');
  }

  /** For text whose only markup is code spans. */
  static String escape(String plain) {
    return MARKUP
        .matcher(plain)
        .replaceAll(it -> Matcher.quoteReplacement((it.group(1) == null ? "" : "\\") + it.group()));
  }

  @Override
  public String toString() {
    return text.toString().stripTrailing() + "\n";
  }
}
