package nearjoin.cluster.log.ratis;

import java.nio.file.Path;
import java.util.List;
import nearjoin.cluster.log.LogSizes;
import nearjoin.config.Timing;

/**
 * What a voter opens its log with.
 *
 * @param founders the voters in this node's configuration
 * @param replicated whether other voters can make good what this one's log has lost
 * @param openedAtMillis names the epoch that the voters begin, if they need a new one
 * @param knownDisk whether the disk around the log has been part of the cluster
 */
public record LogSetup(
    Path folder,
    List<String> founders,
    boolean replicated,
    Timing timing,
    LogSizes sizes,
    long openedAtMillis,
    boolean knownDisk,
    LastCommit lastCommit) {}
