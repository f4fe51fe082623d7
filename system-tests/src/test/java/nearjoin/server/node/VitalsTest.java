package nearjoin.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import nearjoin.cluster.log.Release;
import nearjoin.server.node.context.MachineHealth;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VitalsTest {
  private static final long GIB = 1 << 30;

  @Test
  void aDiskIsNamedWhenItRunsLowAndWhenItIsFull() {
    assertThat(vitals(2 * GIB, 365).warnings()).isEmpty();
    assertThat(vitals(GIB / 2, 365).warnings())
        .containsExactly("The disk of /data has only 512 MiB free.");
    assertThat(vitals(GIB / 2, 365).fullDisk()).isEmpty();
    assertThat(vitals(4096, 365).fullDisk().orElseThrow()).startsWith("The disk of /data is full.");
  }

  @Test
  void aCertificateIsNamedAMonthBeforeItExpires() {
    assertThat(vitals(2 * GIB, 31).warnings()).isEmpty();
    assertThat(vitals(2 * GIB, 29).warnings())
        .containsExactly("Its certificate expires at 1970-01-30T00:00:00Z. Renew it.");
  }

  private static MachineHealth vitals(long freeBytes, int certificateDays) {
    MachineHealth.DiskSpace disk =
        new MachineHealth.DiskSpace("data", "/data", freeBytes, 100 * GIB);
    return new MachineHealth(
        Release.THIS,
        0,
        List.of(disk),
        false,
        Duration.ofDays(certificateDays).toMillis(),
        null,
        null,
        null);
  }

  @Test
  void statusNamesANodeThatSeldomGetsToRun(@TempDir Path own) throws Exception {
    try (TestCluster lone = new TestCluster(own, 1, 1).up()) {
      lone.node("a").vitals().watchStarvation(() -> Optional.of(90));

      assertThat(lone.control("a").status().nodes().getFirst().warnings())
          .anyMatch(it -> it.contains("stands still for 90%"));
    }
  }

  @Test
  void statusWarnsOfAnApiCertificateThatDoesNotHoldYet(@TempDir Path own) throws Exception {
    try (TestCluster lone = new TestCluster(own, 1, 1).up()) {
      lone.node("a").vitals().watchApiCertificate(() -> Instant.now().plus(Duration.ofDays(2)));

      assertThat(lone.control("a").status().nodes().getFirst().warnings())
          .anyMatch(warning -> warning.contains("holds only from"));
    }
  }
}
