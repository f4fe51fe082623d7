package nearjoin.cluster.log.ratis;

import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * The last change that this voter acknowledged as the leader. It is noted on the mirror, so that a
 * log shows as short after its own disk has lost its end, or has gone back.
 */
public final class LastCommit {
  public static final String FILE_NAME = "last-commit";

  private static final System.Logger LOG = System.getLogger(LastCommit.class.getName());
  private static final FileFormat FORMAT = new FileFormat("last commit", 1);

  private static final Duration LONGEST_WAIT = Duration.ofSeconds(3);

  private final SealedFile file;
  private CompletableFuture<Void> writing = CompletableFuture.allOf();
  private volatile LogPosition noted = LogPosition.NONE;
  private boolean closed;

  public LastCommit(Path folder) {
    this(Disk.REAL, folder);
  }

  LastCommit(Disk disk, Path folder) {
    file = new SealedFile(disk, folder.resolve(FILE_NAME), FORMAT);
    try {
      if (file.exists()) {
        noted = ControlCodec.decode(file.read(), LogPosition.class);
      }
    } catch (NearjoinException e) {
      LOG.log(Level.WARNING, "{0} The next change writes it anew.", e.getMessage());
    }
  }

  LogPosition get() {
    return noted;
  }

  synchronized void note(LogPosition committed) {
    if (committed.compareTo(noted) > 0) {
      replace(committed);
    }
  }

  /** The voters have gone on from this place, at an operator's word if it is an earlier one. */
  synchronized void lowerTo(LogPosition committed) {
    if (committed.compareTo(noted) < 0) {
      replace(committed);
    }
  }

  /** For an operator who begins a new log, or gives up what the present one lacks. */
  public void forget() {
    lowerTo(LogPosition.NONE);
  }

  /** The folder may next be another node's, so a caller that outlives this one must not write. */
  public synchronized void close() {
    closed = true;
  }

  /** The entry is in the log already, so a mirror that fails or hangs must not hold it up. */
  private void replace(LogPosition place) {
    if (closed) {
      throw new NearjoinException(ErrorCode.NOT_READY, "The voter has stopped.");
    }
    noted = place;
    if (writing.isDone()) {
      writing =
          CompletableFuture.runAsync(
              () -> file.write(ControlCodec.encode(place)), Thread.ofPlatform().daemon()::start);
      try {
        writing.copy().orTimeout(LONGEST_WAIT.toNanos(), TimeUnit.NANOSECONDS).join();
      } catch (CompletionException e) {
        LOG.log(Level.WARNING, "{0} is not up to date: {1}", file.path(), e.getCause());
      }
    }
  }
}
