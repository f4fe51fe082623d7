package nearjoin.server.node.context;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import nearjoin.cluster.log.Release;
import nearjoin.join.CopyStatus;
import org.jspecify.annotations.Nullable;

/**
 * What a node can say of its machine, whatever state the cluster is in.
 *
 * @param certificatesEndMillis when the first of its certificates expires; null if it has none
 * @param apiCertificateStartMillis from when its API's certificate holds; null if it has none
 * @param copies null unless it keeps or lacks any
 * @param starvedPercent for how much of the time a hub has lately stood still; null unless most
 */
public record MachineHealth(
    @JsonProperty("release") Release release,
    @JsonProperty("clockMillis") long clockMillis,
    @JsonProperty("disks") List<DiskSpace> disks,
    @JsonProperty("mirrorSharesDisk") boolean mirrorSharesDisk,
    @JsonProperty("certificatesEndMillis") @Nullable Long certificatesEndMillis,
    @JsonProperty("apiCertificateStartMillis") @Nullable Long apiCertificateStartMillis,
    @JsonProperty("copies") @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable CopyStatus copies,
    @JsonProperty("starvedPercent") @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable Integer starvedPercent) {
  private static final long FULL_BYTES = 1 << 20;
  private static final long AMPLE_BYTES = 1 << 30;
  private static final int LOW_PERCENT = 5;
  private static final Duration RENEWAL_NOTICE = Duration.ofDays(30);

  /**
   * The file system of one of the node's folders.
   *
   * @param use {@code store}, {@code mirror} or {@code run-log}
   */
  public record DiskSpace(
      @JsonProperty("use") String use,
      @JsonProperty("folder") String folder,
      @JsonProperty("freeBytes") long freeBytes,
      @JsonProperty("totalBytes") long totalBytes) {

    private boolean runsLow() {
      return freeBytes >= FULL_BYTES
          && freeBytes < Math.min(AMPLE_BYTES, totalBytes / 100 * LOW_PERCENT);
    }
  }

  /** It comes before any other problem, since those are likely to be its effects. */
  public Optional<String> fullDisk() {
    return disks.stream()
        .filter(disk -> disk.freeBytes() < FULL_BYTES)
        .findFirst()
        .map(disk -> "The disk of " + disk.folder() + " is full. Make room; no restart is needed.");
  }

  /** What will become a problem unless someone acts. */
  public List<String> warnings() {
    List<String> warnings = new ArrayList<>();
    disks.stream()
        .filter(DiskSpace::runsLow)
        .findFirst()
        .ifPresent(
            disk ->
                warnings.add(
                    "The disk of %s has only %d MiB free."
                        .formatted(disk.folder(), disk.freeBytes() >> 20)));
    if (certificatesEndMillis != null
        && certificatesEndMillis - clockMillis < RENEWAL_NOTICE.toMillis()) {
      Instant end = Instant.ofEpochMilli(certificatesEndMillis).truncatedTo(ChronoUnit.SECONDS);
      warnings.add("Its certificate expires at " + end + ". Renew it.");
    }
    if (apiCertificateStartMillis != null && apiCertificateStartMillis > clockMillis) {
      warnings.add(
          "Its API's certificate holds only from %s. Check the clocks, and renew it."
              .formatted(Instant.ofEpochMilli(apiCertificateStartMillis)));
    }
    if (starvedPercent != null) {
      warnings.add(
          "It stands still for %d%% of the time, which slows runs. Find what throttles its machine or makes it swap, or stop it so that a standby takes over."
              .formatted(starvedPercent));
    }
    if (copies != null) {
      warnings.addAll(copies.lacking());
    }
    return warnings;
  }
}
