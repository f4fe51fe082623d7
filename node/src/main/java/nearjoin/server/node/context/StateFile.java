package nearjoin.server.node.context;

import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.NearjoinException;

/**
 * A small value that outlasts a restart, in one or more files. Any disk may be new, old or damaged,
 * so the caller chooses among the copies. One writer at a time.
 */
public record StateFile<T>(
    List<SealedFile> files, Function<T, byte[]> encoder, Function<byte[], T> decoder) {
  private static final System.Logger LOG = System.getLogger(StateFile.class.getName());

  /** In the form of {@link ControlCodec}. */
  public static <T> StateFile<T> of(Class<T> type, List<SealedFile> files) {
    return new StateFile<>(files, ControlCodec::encode, bytes -> ControlCodec.decode(bytes, type));
  }

  /** Whether there is any copy, even a damaged one. */
  public boolean exists() {
    return files.stream().anyMatch(SealedFile::exists);
  }

  /** In the order of the files. */
  public Stream<T> intactCopies() {
    return files.stream().flatMap(file -> read(file).stream());
  }

  /** Throws unless every copy is durable. One that reads the same may have failed to sync. */
  public void save(T value) {
    files.forEach(file -> file.write(encoder.apply(value)));
  }

  /** Writes every copy that it can, and throws unless one is durable. */
  public void saveSomewhere(T value) {
    int failed = 0;
    for (SealedFile file : files) {
      try {
        file.write(encoder.apply(value));
      } catch (NearjoinException e) {
        if (++failed == files.size()) {
          throw e;
        }
        LOG.log(Level.WARNING, "{0} The node goes on without that copy.", e.getMessage());
      }
    }
  }

  /** Rewrites the copies that differ. It only logs a failure, so it works on a full disk too. */
  public void trySave(T value) {
    trySave(value, value::equals);
  }

  /** Likewise, but leaves alone the copies that pass the test. */
  public void trySave(T value, Predicate<T> goodEnough) {
    for (SealedFile file : files) {
      try {
        if (read(file).filter(goodEnough).isEmpty()) {
          file.write(encoder.apply(value));
        }
      } catch (NearjoinException e) {
        LOG.log(Level.WARNING, "{0} It is tried again later.", e.getMessage());
      }
    }
  }

  private Optional<T> read(SealedFile file) {
    try {
      return file.exists() ? Optional.of(decoder.apply(file.read())) : Optional.empty();
    } catch (NearjoinException e) {
      LOG.log(Level.WARNING, "{0} The node goes on without that copy.", e.getMessage());
      return Optional.empty();
    }
  }
}
