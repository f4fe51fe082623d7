package nearjoin.server.api.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import nearjoin.records.sources.Source;
import nearjoin.server.api.http.Response;

/** A page in Prometheus's text format. */
final class MetricsText {
  private final StringBuilder text = new StringBuilder();

  MetricsText gauge(String name, String help, long value) {
    describe(name, "gauge", help);
    text.append("nearjoin_").append(name).append(' ').append(value).append('\n');
    return this;
  }

  /** Phases are names in the program, never users' text, so they need no escapes. */
  <T> MetricsText counterByPhase(
      String name, String help, Map<String, T> phases, ToLongFunction<T> value) {
    describe(name, "counter", help);
    phases.forEach(
        (phase, count) ->
            text.append("nearjoin_" + name + "{phase=\"" + phase + "\"} ")
                .append(value.applyAsLong(count))
                .append('\n'));
    return this;
  }

  /**
   * Labels are names of offices, sources, credentials, disks or releases, none of which needs
   * escapes.
   */
  <T> MetricsText gaugeBy(
      String name,
      String help,
      String label,
      List<T> things,
      Function<T, String> labelOf,
      ToLongFunction<T> value) {
    describe(name, "gauge", help);
    for (T thing : things) {
      text.append("nearjoin_" + name + "{" + label + "=\"" + labelOf.apply(thing) + "\"} ")
          .append(value.applyAsLong(thing))
          .append('\n');
    }
    return this;
  }

  MetricsText gaugeBySource(
      String name, String help, List<Source> sources, ToLongFunction<Source> value) {
    return gaugeBy(name, help, "source", sources, Source::name, value);
  }

  Response toResponse() {
    return Response.bytes("text/plain; version=0.0.4", text.toString().getBytes(UTF_8));
  }

  private void describe(String name, String type, String help) {
    text.append(
        "# HELP nearjoin_%1$s %3$s\n# TYPE nearjoin_%1$s %2$s\n".formatted(name, type, help));
  }
}
