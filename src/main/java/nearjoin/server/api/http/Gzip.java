package nearjoin.server.api.http;

import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.eclipse.jetty.http.QuotedQualityCSV;

/** Compresses a download for a client that asks for it, as browsers do. Offices' links are thin. */
public final class Gzip extends GZIPOutputStream {
  private static final int BUFFER_BYTES = 32 << 10;

  private Gzip(OutputStream out) throws IOException {
    super(out, BUFFER_BYTES, true);
    def.setLevel(Deflater.BEST_SPEED);
  }

  public static Response ifAccepted(Request request, Response plain) {
    QuotedQualityCSV accepted = new QuotedQualityCSV();
    request.header("Accept-Encoding").ifPresent(accepted::addValue);
    if (plain.length() != Response.STREAMED || !accepted.getValues().contains("gzip")) {
      return plain;
    }
    Response.Body body =
        out -> {
          Gzip compressed = new Gzip(out);
          plain.body().writeTo(compressed);
          // Not after a failure, since its end would mark a broken file as whole.
          compressed.close();
        };
    return plain.withBody(body).withHeader("Content-Encoding", "gzip");
  }
}
