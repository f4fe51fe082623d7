package nearjoin.server.api.http;

import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.io.output.CloseShieldOutputStream;
import org.apache.commons.io.output.ProxyOutputStream;
import org.eclipse.jetty.http.QuotedQualityCSV;

/** Compresses downloads, since offices' links are thin. */
public final class CompressedBody {
  private static final int GZIP_BUFFER_BYTES = 32 << 10;

  /** Opens a compressing stream, whose {@code close} writes the format's end. */
  public interface Codec {
    OutputStream open(OutputStream out) throws IOException;
  }

  private CompressedBody() {}

  /** For a client that asks for it, as browsers do. */
  public static Response gzipIfAccepted(Request request, Response plain) {
    QuotedQualityCSV accepted = new QuotedQualityCSV();
    request.header("Accept-Encoding").ifPresent(accepted::addValue);
    if (plain.length() != Response.STREAMED || !accepted.getValues().contains("gzip")) {
      return plain;
    }
    return plain.withBody(of(plain.body(), FastGzip::new)).withHeader("Content-Encoding", "gzip");
  }

  /**
   * The format's end would make a broken download look whole, so it is sent only after success. The
   * compressor is closed in any case, since it holds native memory.
   */
  public static Response.Body of(Response.Body plain, Codec codec) {
    return out -> {
      ProxyOutputStream target = new ProxyOutputStream(out);
      try (OutputStream compressed = codec.open(target)) {
        try {
          // A body may close its stream while it fails.
          plain.writeTo(CloseShieldOutputStream.wrap(compressed));
        } catch (IOException | InterruptedException | RuntimeException | Error e) {
          target.setReference(OutputStream.nullOutputStream());
          throw e;
        }
      }
    };
  }

  static final class FastGzip extends GZIPOutputStream {
    FastGzip(OutputStream out) throws IOException {
      super(out, GZIP_BUFFER_BYTES, true);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
