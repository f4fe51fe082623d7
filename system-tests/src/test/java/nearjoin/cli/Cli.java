package nearjoin.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import nearjoin.common.json.Json;

/** Runs commands as a shell would, but in this JVM. */
public final class Cli {
  public record Outcome(int exitCode, String out, String err) {
    public Outcome succeeded() {
      assertThat(exitCode).as(err).isZero();
      return this;
    }

    public JsonNode json() throws IOException {
      return Json.MAPPER.readTree(out);
    }
  }

  private Cli() {}

  /** For a command that needs a JVM of its own, to be killed. */
  public static ProcessBuilder process(String... arguments) {
    ProcessBuilder java =
        new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "-Xmx256m",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName());
    java.command().addAll(List.of(arguments));
    return java;
  }

  public static Outcome run(Object... arguments) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    ByteArrayOutputStream err = new ByteArrayOutputStream();
    String[] words = Arrays.stream(arguments).map(Object::toString).toArray(String[]::new);
    int exitCode = Main.run(InputStream.nullInputStream(), out, err, words);
    return new Outcome(exitCode, out.toString(UTF_8), err.toString(UTF_8));
  }
}
