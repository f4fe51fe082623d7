package nearjoin.lab.bench;

import com.github.luben.zstd.ZstdOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.tukaani.xz.LZMA2Options;
import org.tukaani.xz.XZOutputStream;

/** How a rival might compress. The quick ones send more bytes, but can still finish sooner. */
enum Codec {
  XZ_9("xz -9"),
  ZSTD_19_LONG("zstd -19 --long"),
  ZSTD_9("zstd -9"),
  ZSTD_3("zstd -3");

  private static final int LONG_WINDOW_BITS = 27;

  final String command;

  Codec(String command) {
    this.command = command;
  }

  OutputStream compressInto(OutputStream out) throws IOException {
    return switch (this) {
      case XZ_9 -> new XZOutputStream(out, new LZMA2Options(9));
      case ZSTD_19_LONG -> new ZstdOutputStream(out, 19).setLong(LONG_WINDOW_BITS);
      case ZSTD_9 -> new ZstdOutputStream(out, 9);
      case ZSTD_3 -> new ZstdOutputStream(out, 3);
    };
  }
}
