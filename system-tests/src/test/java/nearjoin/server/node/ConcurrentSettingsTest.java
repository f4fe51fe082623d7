package nearjoin.server.node;

import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import nearjoin.cluster.log.Settings;
import nearjoin.common.concurrent.Parallel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConcurrentSettingsTest {
  @Test
  void changesToDifferentSettingsThroughTwoVotersBothHold(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      for (int round = 10; round < 30; round++) {
        int value = round;
        Parallel.all(
            () ->
                cluster
                    .control("a")
                    .changeSettings(s -> new Settings(s.match(), null, value, s.deadlineSeconds())),
            () ->
                cluster
                    .control("b")
                    .changeSettings(s -> new Settings(s.match(), null, s.keepRuns(), value)));

        Settings settings = persistently(() -> cluster.control("c").settings());
        assertThat(settings.keepRuns()).isEqualTo(value);
        assertThat(settings.deadlineSeconds()).isEqualTo(value);
      }
    }
  }
}
