package nearjoin.join.postings.owner;

import java.io.IOException;
import java.nio.file.Path;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.postings.owner.TokenList.Entry;
import nearjoin.join.scratch.ChunkReader;
import nearjoin.join.scratch.ChunkWriter;

/**
 * A shard's lists between the census and the saved state. A list with no new posting is
 * <em>quiet</em>, and final already. Later passes skip or copy whole stretches of those as bytes.
 *
 * <pre>
 * item: 1  last key  quiet lists  |  0  list  for each entry, the ranks since its office's last
 * </pre>
 */
record ShardSpillFile(Path path, int offices) {
  private static final int STRETCH_BYTES = 1 << 16;

  /** A list comes with its ranks, and holds only during its visit. */
  interface Visitor {
    void visit(TokenList list) throws IOException;
  }

  interface StretchVisitor {
    void visit(byte[] lists, int lastKey) throws IOException;
  }

  void forEachOpen(Visitor open) throws IOException {
    forEach(
        list -> {
          if (list.isOpen()) {
            open.visit(list);
          }
        },
        (_, _) -> {});
  }

  void forEach(Visitor changed, StretchVisitor quiet) throws IOException {
    TokenList list = new TokenList(offices);
    int[] endRanks = new int[offices];
    int key = 0;
    try (ChunkReader file = new ChunkReader(path)) {
      for (ByteReader in = file.nextItem(); in != null; in = file.nextItem()) {
        if (in.flag()) {
          key = in.smallNumber();
          quiet.visit(in.bytes(), key);
        } else {
          key += in.smallNumber();
          ListCode.read(in, key, offices, list);
          readRanks(in, list, endRanks);
          changed.visit(list);
        }
      }
    }
  }

  private static void readRanks(ByteReader in, TokenList list, int[] endRanks) {
    for (int i = 0; i < list.size(); i++) {
      Entry entry = list.entry(i);
      entry.firstRank = endRanks[entry.office] + in.smallNumber();
      endRanks[entry.office] = entry.endRank();
    }
  }

  static final class Writer implements AutoCloseable {
    private final ChunkWriter file;
    private final ByteWriter stretch = new ByteWriter();
    private final int[] endRanks;
    private int previousKey;

    Writer(ShardSpillFile spill) throws IOException {
      file = new ChunkWriter(spill.path());
      endRanks = new int[spill.offices()];
    }

    void write(TokenList list) throws IOException {
      boolean isQuiet = list.isQuiet();
      if (!isQuiet || stretch.size() > STRETCH_BYTES) {
        endStretch();
      }
      ByteWriter out = isQuiet ? stretch : file.item().flag(false);
      ListCode.write(out, previousKey, list);
      previousKey = list.key;
      for (int i = 0; !isQuiet && i < list.size(); i++) {
        Entry entry = list.entry(i);
        out.number(entry.firstRank - endRanks[entry.office]);
        endRanks[entry.office] = entry.endRank();
      }
    }

    void finish() throws IOException {
      endStretch();
      file.finish();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }

    private void endStretch() throws IOException {
      if (stretch.size() > 0) {
        file.item().flag(true).number(previousKey).bytes(stretch.toBytes());
        stretch.clear();
      }
    }
  }
}
