package nearjoin.server.node.legacy;

import java.lang.System.Logger.Level;
import java.util.Optional;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Position;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.context.NoteOnBothDisks;

/**
 * Reads the file {@code confirming-log}, which a store without branches kept:
 *
 * <pre>
 * a position   a text   [the position that the store started with under emptied voters]
 * </pre>
 */
public final class ConfirmingLogNote {
  private static final System.Logger LOG = System.getLogger(ConfirmingLogNote.class.getName());

  private ConfirmingLogNote() {}

  /** The position after which the store may have given the numbers of lost writes to others. */
  public static Optional<Position> uncheckedAfter(NodeContext context) {
    try {
      return new NoteOnBothDisks(context, "confirming-log", new FileFormat("confirming log", 1))
          .read()
          .map(ByteReader::new)
          .flatMap(ConfirmingLogNote::lastPart);
    } catch (NearjoinException e) {
      LOG.log(Level.WARNING, e.getMessage());
      return Optional.empty();
    }
  }

  private static Optional<Position> lastPart(ByteReader in) {
    var _ = Position.read(in);
    var _ = in.text();
    return in.remaining() > 0 ? Optional.of(Position.read(in)) : Optional.empty();
  }
}
