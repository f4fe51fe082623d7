package nearjoin.client.ingest.parquet;

import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnMetaData;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import nearjoin.client.ingest.files.PinnedFile;

/**
 * A page of a column chunk. The library's public classes show none.
 *
 * @param offset where its body begins
 */
record Page(PageHeader header, long offset) {
  /** Enough, unless its statistics quote long values. */
  private static final int USUAL_HEADER_BYTES = 1 << 10;

  private static final int MOST_HEADER_BYTES = 1 << 20;

  static List<Page> allOf(ColumnMetaData chunk, PinnedFile file) throws IOException {
    Long dictionary = chunk.dictionaryPageOffset();
    long at =
        dictionary == null || dictionary <= 0
            ? chunk.dataPageOffset()
            : Math.min(dictionary, chunk.dataPageOffset());
    List<Page> pages = new ArrayList<>();
    for (long end = at + chunk.totalCompressedSize(); at < end; ) {
      Page page;
      try {
        page = read(file, at, USUAL_HEADER_BYTES);
      } catch (RuntimeException _) {
        page = read(file, at, MOST_HEADER_BYTES);
      }
      pages.add(page);
      at = page.offset + Math.max(0, page.header.compressedPageSize());
    }
    return pages;
  }

  private static Page read(PinnedFile file, long at, int most) throws IOException {
    var in =
        new ThriftCompactReader(
            ByteBuffer.wrap(file.read(at, (int) Math.min(most, file.size() - at))));
    return new Page(PageHeaderReader.read(in), at + in.getBytesRead());
  }
}
