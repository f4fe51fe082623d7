package nearjoin.lab.bench;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import nearjoin.lab.oracle.Exactness;
import nearjoin.lab.workload.WorkloadSpec;
import org.jspecify.annotations.Nullable;

/**
 * All that one benchmark found. Its JSON is what {@code bench --json} prints.
 *
 * @param workload null if the input was files
 * @param exact whether every run agreed with the oracle
 * @param restart null unless it was asked for
 * @param alternative null if baselines were not asked for
 */
public record BenchReport(
    String input,
    @Nullable WorkloadSpec workload,
    List<String> clusterOptions,
    boolean harsh,
    int cores,
    Check checkedBy,
    boolean exact,
    List<Night> runs,
    @Nullable Restart restart,
    @Nullable Alternative alternative) {

  /**
   * One day's run. Day 0 is the first run.
   *
   * @param writes those of a working day of single writes or batches
   * @param changesUnderZstd the baseline of a later day
   */
  public record Night(
      int day,
      @Nullable WriteTimes writes,
      Measured measured,
      Exactness check,
      @Nullable Compressed changesUnderZstd) {}

  /**
   * What was seen of a run while the cluster was up.
   *
   * @param kind {@code first}, or the kind of day
   * @param seconds from the request to the news of publication, by the benchmark's own clock
   * @param outside null where no network namespace could be made
   * @param disturbances what was done to the nodes during the run
   */
  public record Measured(
      String kind,
      long run,
      long records,
      long dataBytes,
      double loadSeconds,
      double seconds,
      @Nullable Outside outside,
      OwnCount own,
      NodeLoad busiest,
      NodeLoad leader,
      Resources resources,
      Map<String, String> notes,
      List<String> disturbances) {}

  /** How long {@code cluster up} took to have a killed node ready again, after the last run. */
  public record Restart(String office, double seconds) {}

  /**
   * The kernel's count of packets between nodes, TCP/IP headers included.
   *
   * @param datagrams those of the packets that are UDP, whose headers are shorter
   * @param bytesBefore since the previous run's end, or since the cluster was up
   * @param cold whether the run began with no connection open
   */
  public record Outside(
      long bytes,
      long packets,
      long datagrams,
      long resentPackets,
      long bytesBefore,
      boolean cold) {
    /** With all that was sent since the run before. */
    @JsonProperty
    public long bytesWithTheDay() {
      return bytes + bytesBefore;
    }
  }

  /** The cluster's own count, which has no TCP/IP headers. */
  public record OwnCount(long bytes, Map<String, Long> byPhase) {}

  /** One node's part in a run. The bytes are by the cluster's own count. */
  public record NodeLoad(String office, long sentBytes, long receivedBytes, double cpuSeconds) {}

  /**
   * What all node processes took. Memory is proportional set size, sampled during the run.
   *
   * @param diskBytes after the run, with the mirrors
   */
  public record Resources(
      double cpuSeconds, long peakMemoryBytes, long largestNodeMemoryBytes, long diskBytes) {}

  /**
   * Values compressed office by office.
   *
   * @param sampledShare of the records; below 1, the other figures are scaled up from the sample
   */
  public record Compressed(String codec, long bytes, double cpuSeconds, double sampledShare) {}

  /**
   * Day 0, compressed, shipped to one site and joined there.
   *
   * @param smallestBytes with each office's best codec
   * @param fastest the codec that gives the least {@code seconds}
   * @param peer null if none was given
   */
  public record Alternative(
      List<Compressed> codecs,
      long smallestBytes,
      String fastest,
      double compressSeconds,
      double shipSeconds,
      double oracleSeconds,
      @Nullable Peer peer,
      double seconds) {}

  /**
   * Another join's time, with our tokenising and sorting for it.
   *
   * @param pairs with those inside one office; null if it was stopped at the deadline
   */
  public record Peer(double seconds, @Nullable Long pairs) {}
}
