package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * The run log's part in keeping verdicts. They are a history of events, numbered from 1. Those up
 * to some serial number lie in files on the voters, and only the newest lie here. An event is
 * opaque, but for its first 8 bytes, which name its subject.
 */
public final class VerdictLog {
  /** Past this, writers wait for the leader to move the events into a file. */
  public static final int MOST_RECENT_BYTES = 2 << 20;

  @JsonProperty("files")
  private List<String> files = List.of();

  @JsonProperty("filesVersion")
  private long filesVersion;

  @JsonProperty("flushedUpTo")
  private long flushedUpTo;

  @JsonProperty("recent")
  private List<byte[]> recent = List.of();

  @JsonProperty("triedRun")
  private long triedRun;

  @JsonProperty("carriedRun")
  private long carriedRun;

  /** The last event that was about an earlier run than the latest. */
  @JsonProperty("lastLateSerial")
  private long lastLateSerial;

  /**
   * The state at one moment.
   *
   * @param triedRun the run to which verdicts are carried, as far as the offices have answered
   * @param carriedRun the run to which all are carried
   */
  public record Head(
      List<String> files,
      long filesVersion,
      long flushedUpTo,
      List<byte[]> recent,
      long triedRun,
      long carriedRun,
      long lastLateSerial) {
    /** That of the last event. */
    public long serial() {
      return flushedUpTo + recent.size();
    }

    public long recentBytes() {
      return recent.stream().mapToLong(event -> event.length).sum();
    }
  }

  public Head head() {
    return new Head(files, filesVersion, flushedUpTo, recent, triedRun, carriedRun, lastLateSerial);
  }

  void append(Entry.AppendVerdicts entry, long latestRun) {
    Head head = head();
    Set<Long> subjects =
        entry.events().stream().map(VerdictLog::subject).collect(Collectors.toSet());
    if (entry.readAt() < flushedUpTo
        || recent.stream()
            .skip(entry.readAt() - flushedUpTo)
            .map(VerdictLog::subject)
            .anyMatch(subjects::contains)) {
      throw new NearjoinException(
          ErrorCode.SUPERSEDED, "The verdicts have changed since they were read.");
    } else if (head.recentBytes() > MOST_RECENT_BYTES) {
      throw new NearjoinException(
          ErrorCode.NOT_READY, "The voters are still filing the last verdicts.");
    }
    recent = Stream.concat(recent.stream(), entry.events().stream()).toList();
    if (head.serial() == 0 && entry.imported().isEmpty()) {
      triedRun = carriedRun = entry.run();
    }
    if (entry.run() < latestRun) {
      lastLateSerial = head().serial();
      triedRun = Math.min(triedRun, entry.run());
      carriedRun = Math.min(carriedRun, entry.run());
    }
  }

  void flush(Entry.FlushVerdicts entry) {
    if (entry.filesVersion() != filesVersion) {
      throw new NearjoinException(ErrorCode.SUPERSEDED, "The verdicts were filed meanwhile.");
    }
    recent = recent.stream().skip(entry.upTo() - flushedUpTo).toList();
    flushedUpTo = entry.upTo();
    files = List.copyOf(entry.files());
    filesVersion++;
  }

  void carried(Entry.CarriedVerdicts entry) {
    if (entry.readAt() >= lastLateSerial) {
      triedRun = Math.max(triedRun, entry.run());
      carriedRun = entry.all() ? Math.max(carriedRun, entry.run()) : carriedRun;
    }
  }

  private static long subject(byte[] event) {
    return new ByteReader(event).fixed(Long.BYTES);
  }
}
