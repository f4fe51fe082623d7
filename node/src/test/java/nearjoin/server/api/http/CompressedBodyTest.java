package nearjoin.server.api.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Random;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A download that was saved as it came must show by itself whether it is whole. */
class CompressedBodyTest {
  private static final byte[] TEXT = new byte[1 << 20];

  static {
    new Random(1).nextBytes(TEXT);
  }

  private final ByteArrayOutputStream sent = new ByteArrayOutputStream();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWholeBodyUnpacks(boolean zstd) throws Exception {
    send(zstd, out -> out.write(TEXT));
    assertThat(unpacked(zstd)).isEqualTo(TEXT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBrokenOneDoesNotThoughItClosedItsStream(boolean zstd) {
    Response.Body breaks =
        out -> {
          try (out) {
            out.write(TEXT);
            throw new IOException("The disk is gone.");
          }
        };
    assertThatThrownBy(() -> send(zstd, breaks)).hasMessage("The disk is gone.");
    assertThat(sent.size()).isPositive();
    assertThatThrownBy(() -> unpacked(zstd)).isInstanceOf(IOException.class);
  }

  private void send(boolean zstd, Response.Body body) throws Exception {
    CompressedBody.of(body, zstd ? ZstdOutputStreamNoFinalizer::new : CompressedBody.FastGzip::new)
        .writeTo(sent);
  }

  private byte[] unpacked(boolean zstd) throws IOException {
    InputStream packed = new ByteArrayInputStream(sent.toByteArray());
    try (InputStream in =
        zstd ? new ZstdInputStreamNoFinalizer(packed) : new GZIPInputStream(packed)) {
      return in.readAllBytes();
    }
  }
}
