package nearjoin.join.signatures.cell.storage;

import java.util.BitSet;
import java.util.List;
import nearjoin.common.codec.Hashes;
import nearjoin.join.signatures.signature.SignatureList;

/**
 * Some rows of one chunk of a segment, for a reader that copies them.
 *
 * @param selected numbered from the chunk's first
 */
public record SegmentRows(Chunk chunk, BitSet selected) {
  /** Leaves out the chunks that have none of the rows. */
  public static List<SegmentRows> of(Segment segment, BitSet rows) {
    return Chunk.withRowsOf(segment.index().chunks(), rows).stream()
        .map(chunk -> new SegmentRows(chunk, rows.get(chunk.firstRow(), chunk.endRow())))
        .toList();
  }

  /** Of the chunk's ids and signatures, wherever it lies. */
  public long digest() {
    long digest = Hashes.mix(chunk.firstId()) + chunk.rows();
    for (char offset : chunk.offsets()) {
      digest = Hashes.mix(digest) + offset;
    }
    digest = Hashes.mix(digest) + chunk.ranks();
    return Hashes.mix(Hashes.mix(Hashes.mix(digest) + chunk.bytes()) + chunk.checksum());
  }

  /** All of the chunk's, selected or not. Throws {@code DAMAGED} if its file has changed. */
  public SignatureList read(ChunkReader reader) {
    return reader.read(chunk);
  }

  public long idAt(int index) {
    return chunk.idOf(chunk.firstRow() + index);
  }
}
