package nearjoin.server.node.office;

import java.lang.System.Logger.Level;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Position;
import nearjoin.records.store.Positions;
import nearjoin.server.node.context.NodeCalls.CheckIn;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.context.NoteOnBothDisks;
import org.jspecify.annotations.Nullable;

/**
 * Which run log gave the {@link ConfirmedWrites} their confirmation. Voters that start empty
 * confirm any write, and the backup that is restored afterwards may know others by the same
 * numbers.
 *
 * <pre>
 * the lowest position that these disks began with   the log's last restore, or no text
 * the position that they started with under emptied voters, until a restore
 * </pre>
 */
public final class ConfirmingLog {
  private static final System.Logger LOG = System.getLogger(ConfirmingLog.class.getName());
  private static final FileFormat FORMAT = new FileFormat("confirming log", 1);

  private final NoteOnBothDisks file;
  private @Nullable Note note;
  private String present = "";
  private boolean hasPassed;

  private record Note(Position beginning, String restore, @Nullable Position unchecked) {
    static Note decode(byte[] bytes) {
      ByteReader in = new ByteReader(bytes);
      return new Note(Position.read(in), in.text(), in.remaining() > 0 ? Position.read(in) : null);
    }

    byte[] encode() {
      ByteWriter out = beginning.write(new ByteWriter()).text(restore);
      return (unchecked == null ? out : unchecked.write(out)).toBytes();
    }
  }

  public ConfirmingLog(NodeContext context, boolean hasRoster) {
    file = new NoteOnBothDisks(context, "confirming-log", FORMAT);
    try {
      note = file.read().map(Note::decode).orElse(null);
    } catch (NearjoinException e) {
      LOG.log(Level.WARNING, "No earlier write counts as confirmed: {0}", e.getMessage());
      note = new Note(Positions.START, "unknown", null);
    }
    // Such disks have passed their check under an earlier release, which kept no note.
    hasPassed = hasRoster && note == null;
  }

  /** Call it when a check-in finds a loss. */
  synchronized void refused(CheckIn log) {
    present = restoreOf(log);
  }

  /** Call it when a check-in passes, before it confirms the writes after the last confirmed one. */
  synchronized void passed(CheckIn log, Position last) {
    present = restoreOf(log);
    Note old = note == null ? new Note(last, present, null) : note;
    Position unchecked = old.unchecked();
    if (!present.isEmpty() && !present.equals(old.restore())) {
      unchecked = null;
    } else if (log.logged() == null && present.isEmpty() && !hasPassed && last.sequence() > 0) {
      unchecked = unchecked == null ? last : earlier(unchecked, last);
    }
    Note next = new Note(earlier(old.beginning(), last), present, unchecked);
    if (next.equals(note) || file.write(next.encode())) {
      note = next;
      hasPassed = true;
    }
  }

  /** Whether the store came by this number under voters who had forgotten its earlier writes. */
  synchronized boolean mayHaveReused(Position position) {
    Position unchecked = note == null ? null : note.unchecked();
    return unchecked != null && Positions.precedes(unchecked, position);
  }

  /** How much of a confirmation holds in the log that answered last. */
  synchronized Position limit(Position confirmed) {
    return note == null || note.restore().equals(present)
        ? confirmed
        : earlier(note.beginning(), confirmed);
  }

  private static String restoreOf(CheckIn log) {
    return Objects.requireNonNullElse(log.restore(), "");
  }

  private static Position earlier(Position one, Position other) {
    return Collections.min(List.of(one, other), Positions.ORDER);
  }
}
