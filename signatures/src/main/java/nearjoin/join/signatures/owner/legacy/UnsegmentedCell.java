package nearjoin.join.signatures.owner.legacy;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.cell.storage.Segments;
import nearjoin.join.signatures.messages.Resent;
import nearjoin.join.signatures.signature.SignatureId;

/**
 * A cell's manifest of version 1 or 2. Each step had one segment of any size, and the manifest
 * listed the crowded signatures that awaited an answer.
 */
public final class UnsegmentedCell {
  private record Owing(long[] ids, long run) {}

  private UnsegmentedCell() {}

  /**
   * Copies the signatures into segments, and returns the manifest of version 3 that names those.
   * The old manifest and its files stay valid until that one is committed.
   */
  public static ByteReader upgrade(ByteReader old, List<Path> stepFolders, int segmentRows) {
    long baseRun = old.number();
    long heapBytes = 0;
    ByteWriter out = new ByteWriter().number(baseRun).number(heapBytes);
    for (Path folder : stepFolders) {
      byte[] checkpoint = old.bytes();
      long firstNewRun = old.number();
      List<Owing> owing = old.list(() -> new Owing(old.ascending(), old.number()));
      long[] awaited = owing.stream().flatMapToLong(it -> Arrays.stream(it.ids())).toArray();
      out.bytes(Segments.split(folder, checkpoint, awaited, segmentRows)).number(firstNewRun);
      out.list(owing, it -> out.number(SignatureId.office(it.ids()[0])).number(it.run()));
    }
    boolean sliced = false;
    byte[] noOrders = {0};
    Resent.NONE.write(out.flag(sliced).bytes(noOrders));
    // Version 1 ends before the list of deferred pairs.
    return new ByteReader(out.raw(old.raw(old.remaining())).number(0).toBytes());
  }
}
