package nearjoin.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import nearjoin.cli.command.ExitCode;
import nearjoin.cli.command.NativeCode;
import nearjoin.common.json.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine.Command;

class MainTest {
  @TempDir Path folder;

  @Test
  void aMistakeInTheArgumentsGetsAHintAndNoStackTrace() {
    Cli.Outcome misspelt = Cli.run("stats");
    assertThat(misspelt.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
    assertThat(misspelt.out()).isEmpty();
    assertThat(misspelt.err()).contains("nearjoin status").doesNotContain("Exception");
    assertThat(Cli.run("run", "--deadline", "10").err()).contains("such as 90s");
    assertThat(Cli.run("status", "--cluster", folder).exitCode()).isEqualTo(ExitCode.NOT_FOUND);
  }

  @Test
  void withJsonAnErrorIsJsonToo() throws IOException {
    Cli.Outcome outcome = Cli.run("status", "--cluster", folder, "--json");
    assertThat(Json.MAPPER.readTree(outcome.err()).at("/error/code").asText())
        .isEqualTo("NOT_FOUND");
    Cli.Outcome mistake = Cli.run("run", "--deadline", "soon", "--json");
    assertThat(Json.MAPPER.readTree(mistake.err()).at("/error/code").asText())
        .isEqualTo("BAD_INPUT");
  }

  @Test
  void librariesAreUnpackedInTheFirstFolderThatCanHoldThem() throws IOException {
    Path unusable = Files.createFile(folder.resolve("file"));
    Path cache = folder.resolve("cache");
    assertThat(NativeCode.firstUsable(List.of(unusable, cache)))
        .isEqualTo(cache)
        .isEmptyDirectory();
    assertThatThrownBy(() -> NativeCode.firstUsable(List.of(unusable)))
        .hasMessageContaining("java.io.tmpdir");
  }

  @Test
  void anArgumentThatTheLocaleGarbledIsRefused() {
    Cli.Outcome outcome =
        Cli.run("record", "put", "north", "Ren\ufffde", "{}", "--cluster", folder);
    assertThat(outcome.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
    assertThat(outcome.err()).contains("LC_ALL");
  }

  @Test
  void textCannotSteerTheTerminal() {
    assertThat(Cli.run("status", "--cluster", "a\u001b[2Jb").err()).contains("a\\u001b[2Jb");
  }

  @Test
  void aClosedPipeEndsACommandQuietly() throws IOException {
    Pipe pipe = Pipe.open();
    pipe.source().close();
    ByteArrayOutputStream err = new ByteArrayOutputStream();
    String[] command = {"credential", "add", folder + "/file", "ann", "--role", "auditor"};
    try (OutputStream out = Channels.newOutputStream(pipe.sink())) {
      assertThat(Main.run(InputStream.nullInputStream(), out, err, command))
          .isEqualTo(ExitCode.OUTPUT_CLOSED);
    }
    assertThat(err.toByteArray()).isEmpty();
  }

  @Test
  void theVersionNamesJavasToo() {
    assertThat(Cli.run("--version").succeeded().out())
        .startsWith("nearjoin ")
        .contains("Java " + Runtime.version());
  }

  @Test
  void theRehearsalForTheClassCachePlaysThrough() {
    assertThatNoException().isThrownBy(Rehearsal::main);
  }

  @Test
  void everyCommandHasHelp() {
    for (Class<?> command : Main.commands()) {
      String name = command.getAnnotation(Command.class).name();
      assertThat(Cli.run("--help").out()).containsOnlyOnce("\n  " + name + "  ");
      assertThat(Cli.run(name, "--help").succeeded().out()).contains("nearjoin " + name);
    }
  }
}
