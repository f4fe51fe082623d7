package nearjoin.server.node.office;

import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Backup;
import nearjoin.records.store.Position;
import nearjoin.records.store.Positions;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.context.NoteOnBothDisks;
import org.jspecify.annotations.Nullable;

/**
 * How far this office's writes are surely those that the voters know by their numbers. An office
 * that has gone back while it is cut off gives the numbers of lost writes to others, so after a
 * loss only these count as having survived.
 *
 * <p>A file keeps that position over a restart, while later writes wait for the voters:
 *
 * <pre>
 * the last confirmed position   a position that the store had reached
 * </pre>
 */
public final class ConfirmedWrites {
  private static final System.Logger LOG = System.getLogger(ConfirmedWrites.class.getName());
  private static final String NAME = "confirmed-writes";
  private static final FileFormat FORMAT = new FileFormat("confirmed writes", 1);

  private final NoteOnBothDisks file;
  private Position last;

  /** The position in the file, if there is one. */
  private @Nullable Position saved;

  /**
   * @param isInHistory false for the position of a store that a restore has replaced since
   */
  ConfirmedWrites(NodeContext context, Position start, Predicate<Position> isInHistory) {
    file = new NoteOnBothDisks(context, NAME, FORMAT);
    last = start;
    try {
      Optional<ByteReader> in = file.read().map(ByteReader::new);
      if (in.isPresent()) {
        Position noted = Position.read(in.get());
        saved = Position.read(in.get());
        if (isInHistory.test(saved)) {
          last = noted;
        } else {
          delete();
        }
      }
    } catch (NearjoinException e) {
      LOG.log(Level.WARNING, "No write counts as confirmed: {0}", e.getMessage());
      saved = start;
      last = Positions.START;
    }
  }

  /** For a stopped node whose records have just come from this backup. */
  public static void restore(Disk disk, Path data, Path mirror, Backup backup) {
    Position confirmed = backup.confirmed();
    if (confirmed != null
        && !new NoteOnBothDisks(disk, List.of(data, mirror), NAME, FORMAT)
            .write(encode(confirmed, backup.position()))) {
      throw new NearjoinException(
          ErrorCode.DISK_FAILED, "Cannot write '" + NAME + "'. Mend the disk, and restore again.");
    }
  }

  /** Null unless the office has gone on without the voters. */
  synchronized @Nullable Position lastIfBehind() {
    return saved == null ? null : last;
  }

  synchronized Position last() {
    return last;
  }

  /** The run log knows of no write that the store lacked at this position. */
  synchronized void confirm(Position position) {
    last = Collections.max(List.of(last, position), Positions.ORDER);
    if (saved != null) {
      delete();
    }
  }

  /** Call it before the history goes on in a way that the voters know nothing of. */
  synchronized void save(Position now) {
    if (saved == null) {
      write(now);
    }
  }

  /** Call it when a loss is found. A restore that gives up the unconfirmed writes then voids it. */
  synchronized void saveWithLoss(Position now) {
    if (!now.equals(last)) {
      if (!now.equals(saved)) {
        write(now);
      }
    } else if (saved != null) {
      delete();
    }
  }

  /** After a failure, the next call tries again. */
  private void write(Position now) {
    if (file.write(encode(last, now))) {
      saved = now;
    }
  }

  private static byte[] encode(Position confirmed, Position reached) {
    return reached.write(confirmed.write(new ByteWriter())).toBytes();
  }

  private void delete() {
    if (file.delete()) {
      saved = null;
    }
  }
}
