package nearjoin.server.node.context;

import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.cluster.log.LogSizes;
import nearjoin.cluster.log.Member;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.identity.ClusterId;
import nearjoin.common.identity.Stamp;
import nearjoin.config.BootstrapConfig;
import nearjoin.config.Timing;
import nearjoin.net.transport.Peers;
import nearjoin.net.transport.Traffic;
import nearjoin.net.transport.Transport;

/**
 * All that a node takes from outside, so that a whole cluster can run in one JVM.
 *
 * @param keyFolder that of the node's key, which outlasts the loss of both other folders
 * @param traffic what the transport counts into
 * @param peers where the transport looks up addresses and revocations
 * @param disk for all files but the run log's, which Ratis writes by itself
 * @param hub whether the node has no records
 */
public record NodeContext(
    ClusterId cluster,
    BootstrapConfig founding,
    Path data,
    Path mirror,
    Path keyFolder,
    Transport transport,
    Traffic traffic,
    Peers peers,
    Disk disk,
    Timing timing,
    LogSizes logSizes,
    InstantSource clock,
    JoinFactory joinFactory,
    boolean hub) {

  /** What this node puts on its files, and expects to find there. */
  public Stamp stamp() {
    return new Stamp(cluster, office());
  }

  public Path storeFolder() {
    return storeFolder(data);
  }

  public static Path storeFolder(Path data) {
    return data.resolve("store");
  }

  /** The join's caches. */
  public Path workFolder() {
    return data.resolve("work");
  }

  public Path runLogFolder() {
    return data.resolve("run-log");
  }

  public Path resultsFolder() {
    return data.resolve("results");
  }

  public Path entitiesFolder() {
    return data.resolve("entities");
  }

  public Path verdictsFolder() {
    return data.resolve("verdicts");
  }

  /** Those in which a node sets aside what it must not delete. */
  public Path[] foldersWithOldFiles() {
    return new Path[] {
      data, storeFolder(), mirror, resultsFolder(), verdictsFolder(), entitiesFolder()
    };
  }

  public Path rosterFile() {
    return data.resolve("roster");
  }

  /** The data folder's copy comes first. */
  public List<SealedFile> onBothDisks(String name, FileFormat format) {
    return Stream.of(data, mirror)
        .map(it -> new SealedFile(disk, it.resolve(name), format))
        .toList();
  }

  public Path witnessFile() {
    return data.resolve("witness-register");
  }

  public Path cutoffFile() {
    return data.resolve("last-cutoff");
  }

  public String office() {
    return transport.self();
  }

  public List<Member> founders() {
    return founding.members().stream()
        .map(
            one ->
                new Member(
                    one.office(),
                    one.address().toString(),
                    one.api().toString(),
                    one.voter(),
                    one.ownerFit(),
                    one.hub(),
                    one.site()))
        .toList();
  }
}
