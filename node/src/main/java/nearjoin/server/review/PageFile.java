package nearjoin.server.review;

import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One of the web page's files. They hold no data, so anyone may fetch them. */
public record PageFile(String mediaType, byte[] content) {
  public static final String INDEX = "index.html";

  /** Only this node's own files may load, and no text can ever be parsed as markup or script. */
  public static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'";

  private static final Pattern NAME = Pattern.compile("[a-z-]+\\.(html|css|js|svg)");

  public static Optional<PageFile> named(String name) throws IOException {
    Matcher parts = NAME.matcher(name);
    if (!parts.matches()) {
      return Optional.empty();
    }
    try (InputStream in = PageFile.class.getResourceAsStream("page/" + name)) {
      return in == null
          ? Optional.empty()
          : Optional.of(new PageFile(mediaType(parts.group(1)), in.readAllBytes()));
    }
  }

  private static String mediaType(String extension) {
    return switch (extension) {
      case "js" -> "text/javascript; charset=utf-8";
      case "svg" -> "image/svg+xml";
      default -> "text/" + extension + "; charset=utf-8";
    };
  }
}
