package nearjoin.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A path and query under {@code /v1}, with every part encoded. */
public final class Target {
  private final String text;

  private Target(String text) {
    this.text = text;
  }

  /** {@code of("runs", 7)} is {@code /v1/runs/7}. */
  public static Target of(Object... segments) {
    return new Target(
        Arrays.stream(segments).map(Target::encode).collect(Collectors.joining("/", "/v1/", "")));
  }

  /** The API's own description, which any caller may read. */
  public static Target description() {
    return new Target("/openapi.yaml");
  }

  public static Target readiness() {
    return new Target("/ready");
  }

  /** Adds a query parameter, unless its value is null. */
  public Target with(String name, @Nullable Object value) {
    return value == null
        ? this
        : new Target(text + (text.contains("?") ? "&" : "?") + name + "=" + encode(value));
  }

  @Override
  public String toString() {
    return text;
  }

  private static String encode(Object part) {
    return URLEncoder.encode(part.toString(), UTF_8).replace("+", "%20");
  }
}
