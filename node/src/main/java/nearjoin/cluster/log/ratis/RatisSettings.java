package nearjoin.cluster.log.ratis;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;
import nearjoin.cluster.log.LogSizes;
import nearjoin.config.Timing;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.util.JmxRegister;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where we depart from Ratis's defaults. Its default of an fsync before each answer stays. */
final class RatisSettings {
  static final int MAX_ENTRY_BYTES = 1 << 20;

  // Ratis narrates every step, and prints a stack trace every few seconds while a voter is down.
  // These are fields because the JDK forgets the level of a logger that nobody holds.
  private static final Logger RATIS = Logger.getLogger("org.apache.ratis");
  private static final Logger APPENDER = Logger.getLogger(LogAppender.class.getName());
  // It complains when a JVM has held two servers of one name. We do not use its beans.
  private static final Logger JMX = Logger.getLogger(JmxRegister.class.getName());

  static {
    JMX.setLevel(Level.OFF);
    RATIS.setLevel(Level.WARNING);
    APPENDER.setLevel(Level.SEVERE);
  }

  private RatisSettings() {}

  static RaftProperties of(LogSetup setup) {
    RaftProperties properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new RpcOverTransport());
    RaftServerConfigKeys.setStorageDir(properties, List.of(setup.folder().toFile()));
    setTimes(properties, setup.timing());
    setBuffers(properties);
    setSnapshots(properties, setup.sizes());
    return properties;
  }

  private static void setTimes(RaftProperties properties, Timing timing) {
    Rpc.setTimeoutMin(properties, time(timing.election()));
    Rpc.setTimeoutMax(properties, time(timing.election().multipliedBy(2)));
    Rpc.setFirstElectionTimeoutMin(properties, time(timing.election().dividedBy(10)));
    Rpc.setFirstElectionTimeoutMax(properties, time(timing.election()));
    Rpc.setSleepTime(properties, time(timing.election().dividedBy(5)));
    RaftServerConfigKeys.setStagingTimeout(properties, time(timing.leaderWait()));
    RaftServerConfigKeys.setSleepDeviationThreshold(properties, time(timing.election()));
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
        properties, time(timing.election().multipliedBy(2)));
    // By default Ratis shuts down for good after a pause of a minute.
    RaftServerConfigKeys.setCloseThreshold(properties, time(Duration.ofDays(10_000)));
  }

  /** Small, since the defaults alone would fill a small heap. */
  private static void setBuffers(RaftProperties properties) {
    SizeInBytes batch = SizeInBytes.valueOf(MAX_ENTRY_BYTES + 4096);
    Log.Appender.setBufferByteLimit(properties, batch);
    Log.Appender.setSnapshotChunkSizeMax(properties, batch);
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf(batch.getSize() + 8));
    Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf("4MB"));
    Log.setSegmentCacheNumMax(properties, 256);
  }

  private static void setSnapshots(RaftProperties properties, LogSizes sizes) {
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(sizes.fileBytes()));
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf(sizes.fileBytes()));
    Log.setPurgeUptoSnapshotIndex(properties, true);
    Log.setPurgeGap(properties, 1);
    Log.setPurgePreservationLogNum(properties, sizes.spareEntries());
    Snapshot.setAutoTriggerEnabled(properties, true);
    Snapshot.setAutoTriggerThreshold(properties, sizes.entriesBetweenSnapshots());
    Snapshot.setTriggerWhenStopEnabled(properties, false);
    // An older one would be of no use, since the entries after it are purged.
    Snapshot.setRetentionFileNum(properties, 1);
  }

  private static TimeDuration time(Duration duration) {
    return TimeDuration.valueOf(duration.toMillis(), TimeUnit.MILLISECONDS);
  }
}
