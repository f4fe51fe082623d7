package nearjoin.join.signatures.cell.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.signature.SignatureList;

/**
 * Cuts new rows into chunks, and encodes them.
 *
 * @param segment the rows go at its end
 */
record ChunkWriter(AppendFile file, SegmentSummary segment, ByteWriter bytes) {
  /** Long signatures make short chunks, so that reading one row stays cheap. */
  private static final int CHUNK_RANKS = 1 << 13;

  List<Chunk> write(long[] ids, SignatureList signatures, int first, int end) {
    List<Chunk> chunks = new ArrayList<>();
    ByteWriter rows = new ByteWriter();
    for (int from = first, to; from < end; from = to) {
      rows.clear();
      to = from;
      do {
        ChunkReader.encode(signatures, to++, rows);
      } while (to < end && fits(ids, signatures, from, to));
      byte[] content = rows.toBytes();
      chunks.add(
          new Chunk(
              file,
              segment.endRow() + (from - first),
              to - from,
              ids[from],
              Chunk.offsetsOf(ids, from, to),
              signatures.start(to) - signatures.start(from),
              IntStream.range(from, to).allMatch(i -> signatures.length(i) == signatures.size(i)),
              segment.endPosition() + bytes.size(),
              content.length,
              AppendFile.checksum(content, 0, content.length)));
      bytes.raw(content);
    }
    return chunks;
  }

  private static boolean fits(long[] ids, SignatureList signatures, int from, int next) {
    return next - from < Chunk.MOST_ROWS
        && Chunk.window(ids[next]) == Chunk.window(ids[from])
        && signatures.start(next + 1) - signatures.start(from) <= CHUNK_RANKS;
  }
}
