package nearjoin.server.node.legacy;

import java.util.List;
import java.util.Optional;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.records.store.Position;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.context.StateFile;

/**
 * Reads the file {@code confirming-log}, which a store without branches kept:
 *
 * <pre>
 * a position   a text   [the position that the store started with under emptied voters]
 * </pre>
 */
public final class ConfirmingLogNote {
  private ConfirmingLogNote() {}

  /** The position after which the store may have given the numbers of lost writes to others. */
  public static Optional<Position> uncheckedAfter(NodeContext context) {
    List<SealedFile> files =
        context.onBothDisks("confirming-log", new FileFormat("confirming log", 1));
    return new StateFile<byte[]>(files, bytes -> bytes, bytes -> bytes)
        .intactCopies()
        .findFirst()
        .map(ByteReader::new)
        .flatMap(ConfirmingLogNote::lastPart);
  }

  private static Optional<Position> lastPart(ByteReader in) {
    var _ = Position.read(in);
    var _ = in.text();
    return in.remaining() > 0 ? Optional.of(Position.read(in)) : Optional.empty();
  }
}
