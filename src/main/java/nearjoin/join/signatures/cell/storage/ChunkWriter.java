package nearjoin.join.signatures.cell.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.signature.SignatureList;

/** Cuts new rows into chunks, and encodes them. */
final class ChunkWriter {
  /** Long signatures make short chunks, so that reading one row stays cheap. */
  private static final int CHUNK_RANKS = 1 << 13;

  private ChunkWriter() {}

  /**
   * @param position where the bytes will begin in the data file
   */
  static List<Chunk> write(
      long[] ids, SignatureList signatures, int firstRow, long position, ByteWriter bytes) {
    List<Chunk> chunks = new ArrayList<>();
    ByteWriter rows = new ByteWriter();
    for (int from = 0, to; from < ids.length; from = to) {
      rows.clear();
      to = from;
      do {
        ChunkReader.encode(signatures, to++, rows);
      } while (to < ids.length && fits(ids, signatures, from, to));
      byte[] content = rows.toBytes();
      chunks.add(
          new Chunk(
              Math.addExact(firstRow, to) - (to - from),
              to - from,
              ids[from],
              Chunk.offsetsOf(ids, from, to),
              signatures.start(to) - signatures.start(from),
              IntStream.range(from, to).allMatch(i -> signatures.length(i) == signatures.size(i)),
              position + bytes.size(),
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
