package nearjoin.client.ingest.workbook;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.apache.commons.compress.utils.BoundedSeekableByteChannelInputStream;
import org.apache.commons.io.output.CloseShieldOutputStream;

/**
 * A sheet as text with tabs and backslash escapes, in which line n is row n. It lies in a temporary
 * file without a name, which goes with this object or the process, however that ends.
 */
final class SheetCopy {
  /** One stray cell far to the right widens every row. */
  private static final long MOST_CELLS = 250_000_000;

  private final FileChannel file;
  private int lines;
  private int width;

  SheetCopy(Path workbook, FileOptions options) throws IOException {
    file = FileChannel.open(Files.createTempFile("nearjoin", ""), READ, WRITE, DELETE_ON_CLOSE);
    var bytes = CloseShieldOutputStream.wrap(Channels.newOutputStream(file));
    try (Writer out =
        new BufferedWriter(
            new OutputStreamWriter(new ZstdOutputStream(bytes, 1), UTF_8.newEncoder()))) {
      SheetRows.read(workbook, options, (row, cells) -> write(row, cells, out));
    }
  }

  /** Each row is filled up to the widest, which is known only once all are written. */
  InputStream open() throws IOException {
    var packed = new BoundedSeekableByteChannelInputStream(0, file.size(), file);
    return new FullRows(
        new BufferedReader(new InputStreamReader(new ZstdInputStream(packed), UTF_8)));
  }

  private void write(int row, List<String> cells, Writer out) throws IOException {
    width = Math.max(width, cells.size());
    if ((long) width * Math.max(row, lines) > MOST_CELLS) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "The sheet spans over %d million cells. Does a stray value stand in column %d?"
              .formatted(MOST_CELLS / 1_000_000, width));
    }
    while (++lines < row) {
      out.write('\n');
    }
    for (int at = 0; at < cells.size(); at++) {
      String cell = cells.get(at).replace("\\", "\\\\");
      out.write(cell.replace("\t", "\\t").replace("\n", "\\n").replace("\r", "\\r"));
      out.write(at + 1 < cells.size() ? '\t' : '\n');
    }
  }

  private final class FullRows extends InputStream {
    private final BufferedReader rows;
    private ByteBuffer row = ByteBuffer.allocate(0);

    FullRows(BufferedReader rows) {
      this.rows = rows;
    }

    @Override
    public int read() throws IOException {
      return fill() ? row.get() & 0xff : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      if (!fill()) {
        return -1;
      }
      int count = Math.min(length, row.remaining());
      row.get(target, offset, count);
      return count;
    }

    @Override
    public void close() throws IOException {
      rows.close();
    }

    private boolean fill() throws IOException {
      String line = row.hasRemaining() ? null : rows.readLine();
      if (line != null) {
        int lacking = width - 1;
        for (int at = line.indexOf('\t'); at >= 0; at = line.indexOf('\t', at + 1)) {
          lacking--;
        }
        row = ByteBuffer.wrap((line + "\t".repeat(lacking) + "\n").getBytes(UTF_8));
      }
      return row.hasRemaining();
    }
  }
}
