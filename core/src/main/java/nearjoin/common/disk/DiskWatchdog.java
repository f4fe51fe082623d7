package nearjoin.common.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Notices a disk that has stopped answering, by writing and syncing a byte on each every few ticks.
 * An error is an answer, which the disk's writers report.
 *
 * <p>Time is counted in ticks that this process was awake for, so a pause or a starved machine is
 * not held against the disk. And a disk that has lately been slow is given longer.
 */
public final class DiskWatchdog implements AutoCloseable {
  public static final Duration TICK = Duration.ofSeconds(1);

  private static final int TICKS_BETWEEN_PROBES = 5;

  /** Neither call may touch a disk. */
  public interface Listener {
    /** Repeated at each tick while it lasts. */
    void onHang(Path folder);

    void onRecovery();
  }

  private final Disk disk;
  private final List<Path> folders;
  private final Listener listener;
  private final ProbeDeadline deadline = new ProbeDeadline();

  /** Platform threads, since a hung disk may pin every carrier of the virtual ones. */
  private final ScheduledExecutorService threads =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().name("disk watchdog").daemon().factory());

  private @Nullable Path probed;
  private volatile @Nullable Path hung;

  /** Folders may be missing, and of those on one file system only the first is written to. */
  public DiskWatchdog(Disk disk, List<Path> folders, Duration tick, Listener listener) {
    this.disk = disk;
    this.folders = folders;
    this.listener = listener;
    long nanos = tick.toNanos();
    long gap = TICKS_BETWEEN_PROBES * nanos;
    var _ = threads.scheduleWithFixedDelay(this::probeAll, gap, gap, TimeUnit.NANOSECONDS);
    var _ = threads.scheduleWithFixedDelay(this::tick, nanos, nanos, TimeUnit.NANOSECONDS);
  }

  public Optional<Path> hungFolder() {
    return Optional.ofNullable(hung);
  }

  /** It does not wait for a probe, which may never end. */
  @Override
  public void close() {
    threads.shutdownNow();
  }

  private void probeAll() {
    Set<Object> devices = new HashSet<>();
    for (Path folder : folders) {
      begin(folder);
      try {
        if (devices.add(Files.getAttribute(folder, "unix:dev"))) {
          probe(folder);
        }
      } catch (IOException _) {
        // It has answered.
      } finally {
        end();
      }
    }
  }

  private void probe(Path folder) throws IOException {
    try (FileChannel file =
        disk.open(
            folder.resolve("disk-probe"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      file.write(ByteBuffer.allocate(1));
      file.force(true);
    }
  }

  private synchronized void begin(Path folder) {
    probed = folder;
  }

  private synchronized void end() {
    probed = null;
    deadline.noteAnswer();
    if (hung != null) {
      hung = null;
      listener.onRecovery();
    }
  }

  private synchronized void tick() {
    if (probed == null) {
      deadline.noteCalmTick();
    } else if (deadline.isPassedAfterTick()) {
      hung = probed;
      listener.onHang(probed);
    }
  }
}
