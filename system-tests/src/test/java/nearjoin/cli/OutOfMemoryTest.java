package nearjoin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import nearjoin.cli.command.ExitCode;
import nearjoin.server.api.LoneOffice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutOfMemoryTest {
  @Test
  void aLoadThatRunsOutOfHeapSaysWhatToDo(@TempDir Path home, @TempDir Path folder)
      throws Exception {
    Path file = folder.resolve("north.jsonl");
    Files.write(file, IntStream.range(0, 1_000_000).mapToObj(id -> "{\"id\":" + id + "}").toList());
    Path err = folder.resolve("err");
    try (LoneOffice office = new LoneOffice(home, "north")) {
      ProcessBuilder java = Cli.process("load", file.toString()).redirectError(err.toFile());
      java.command().replaceAll(it -> it.startsWith("-Xmx") ? "-Xmx16m" : it);
      office.options().forEach(it -> java.command().add(it.toString()));
      Process load = java.start();
      try {
        assertThat(load.waitFor(5, TimeUnit.MINUTES)).isTrue();
      } finally {
        load.destroyForcibly();
      }
      assertThat(err).content().contains("ran out of memory", "-Xmx").doesNotContain("\tat ");
      assertThat(load.exitValue()).isEqualTo(ExitCode.OVER_LIMIT);
    }
  }
}
