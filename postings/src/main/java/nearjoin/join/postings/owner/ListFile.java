package nearjoin.join.postings.owner;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.scratch.ChunkReader;
import nearjoin.join.scratch.ChunkWriter;

/**
 * A shard's saved state: its offices, and then its {@link TokenList}s in key order, in the {@link
 * ListCode}.
 */
final class ListFile {
  /** An office of the run that wrote the file, and the id of the state of guests that it keeps. */
  record Office(String name, long guests) {}

  private ListFile() {}

  static final class Writer implements AutoCloseable {
    private final ChunkWriter file;
    private int previousKey;

    Writer(Path path, List<Office> offices) throws IOException {
      file = new ChunkWriter(path);
      ByteWriter out = file.item();
      out.list(offices, office -> out.text(office.name()).fixed(office.guests(), Long.BYTES));
    }

    void write(TokenList list) throws IOException {
      ListCode.write(file.item(), previousKey, list);
      previousKey = list.key;
    }

    /** Lists that are encoded already, and follow on from the last. */
    void copy(byte[] lists, int lastKey) throws IOException {
      file.item().raw(lists);
      previousKey = lastKey;
    }

    void finish() throws IOException {
      file.finish();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }

  static final class Reader implements AutoCloseable {
    private final ChunkReader file;
    private final List<Office> offices;
    private ByteReader in;
    private int nextKey;

    Reader(Path path) throws IOException {
      file = new ChunkReader(path);
      try {
        in = file.item();
        offices = in.list(() -> new Office(in.text(), in.fixed(Long.BYTES)));
        advance();
      } catch (IOException e) {
        file.close();
        throw e;
      }
    }

    List<Office> offices() {
      return offices;
    }

    /** The key of the list to be read next, or {@link NewKeys#END}. */
    int nextKey() {
      return nextKey;
    }

    void read(TokenList list) throws IOException {
      ListCode.read(in, nextKey, offices.size(), list);
      advance();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }

    private void advance() throws IOException {
      ByteReader item = file.nextItem();
      if (item == null) {
        nextKey = NewKeys.END;
      } else {
        in = item;
        nextKey += in.smallNumber();
      }
    }
  }
}
