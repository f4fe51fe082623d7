package nearjoin.server.node.status;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;
import nearjoin.cluster.log.Release;
import nearjoin.join.CopyStatus;
import nearjoin.server.node.context.MachineHealth;
import nearjoin.server.node.context.MachineHealth.DiskSpace;
import nearjoin.server.node.context.NodeContext;
import org.jspecify.annotations.Nullable;

/** Measures a node's {@link MachineHealth}. */
public final class MachineProbe {
  private final NodeContext context;
  private final Supplier<CopyStatus> copies;
  private final List<Supplier<Instant>> certificateEnds = new CopyOnWriteArrayList<>();

  private volatile @Nullable Supplier<Instant> apiCertificateStart;
  private volatile Supplier<Optional<Integer>> starvedPercent = Optional::empty;

  public MachineProbe(NodeContext context, Supplier<CopyStatus> copies) {
    this.copies = copies;
    this.context = context;
  }

  /** Adds a certificate that the node shows, by its expiry. */
  public void watchCertificate(Supplier<Instant> end) {
    certificateEnds.add(end);
  }

  /** Unlike the node's own, the API's certificate is shown even before its start. */
  public void watchApiCertificate(Supplier<Instant> start) {
    apiCertificateStart = start;
  }

  public void watchStarvation(Supplier<Optional<Integer>> percent) {
    starvedPercent = percent;
  }

  public MachineHealth read() {
    return new MachineHealth(
        Release.THIS,
        context.clock().millis(),
        Stream.of(
                context.hub()
                    ? spaceOf("data", context.data())
                    : spaceOf("store", context.storeFolder()),
                spaceOf("mirror", context.mirror()),
                spaceOf("run-log", context.runLogFolder()))
            .flatMap(Optional::stream)
            .toList(),
        mirrorSharesDisk(),
        certificateEnds.stream()
            .map(end -> end.get().toEpochMilli())
            .min(Long::compare)
            .orElse(null),
        Optional.ofNullable(apiCertificateStart)
            .map(start -> start.get().toEpochMilli())
            .orElse(null),
        Optional.of(copies.get()).filter(it -> !it.equals(CopyStatus.NONE)).orElse(null),
        starvedPercent.get().orElse(null));
  }

  /** Empty for a folder that this node lacks, or a disk that fails, which its writer reports. */
  private Optional<DiskSpace> spaceOf(String use, Path folder) {
    try {
      long total = Files.getFileStore(folder).getTotalSpace();
      return Optional.of(
          new DiskSpace(use, folder.toString(), context.disk().freeBytes(folder), total));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** It sees only file systems: two partitions of one disk pass for two disks. */
  private boolean mirrorSharesDisk() {
    try {
      return Files.getAttribute(context.hub() ? context.data() : context.storeFolder(), "unix:dev")
          .equals(Files.getAttribute(context.mirror(), "unix:dev"));
    } catch (IOException _) {
      return false;
    }
  }
}
