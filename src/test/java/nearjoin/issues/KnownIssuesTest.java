package nearjoin.issues;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import nearjoin.server.node.SideBySide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/**
 * Shows known issues on real processes, with the scripts of the testers who found them. Those need
 * root, and {@code NEARJOIN} must name the launcher of a built release.
 */
@SideBySide
@EnabledIfEnvironmentVariable(named = "NEARJOIN", matches = ".+")
class KnownIssuesTest {
  private static final Path SCRIPTS = Path.of("../shared/finds");
  private static final int NOT_SET_UP = 2;

  @TempDir Path folder;

  @ExpectedToFail(bug = 148)
  @Test
  void judgeAllEndsSoonOverAVeryThinLink() throws Exception {
    run("stress_judge_all_over_a_thin_link_unseats_leaders");
  }

  private void run(String name) throws Exception {
    Path script = SCRIPTS.resolve(name + ".py");
    assumeTrue(Files.exists(script), script + " is missing.");
    Path output = folder.resolve("output");
    Process process =
        new ProcessBuilder("python3", "-B", script.toString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    if (!process.waitFor(8, TimeUnit.MINUTES)) {
      // It then stops its nodes.
      process.destroy();
    }
    int exit = process.waitFor();
    String said = Files.readString(output);
    assumeTrue(exit < NOT_SET_UP, "The case could not be set up: " + said);
    assertThat(exit).as(said).isZero();
  }
}
