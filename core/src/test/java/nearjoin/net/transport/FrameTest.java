package nearjoin.net.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Random;
import nearjoin.common.codec.Fuzz;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Frame.Kind;
import org.junit.jupiter.api.Test;

class FrameTest {
  @Test
  void mangledFramesAndFailuresAreReadOrRefused() {
    byte[] failure = Failure.encode(Failure.unreachable("north", "it is down"));
    Fuzz.DEFAULT.check(failure, bytes -> assertThat(Failure.decode(bytes).code()).isNotNull());
    Frame frame = new Frame(Frame.Kind.FAILURE, 300, 0, failure.length, failure);
    Fuzz.DEFAULT.check(frame.encode(), FrameTest::read);
  }

  @Test
  void theDocumentedExampleIsTheFormat() {
    Frame frame = new Frame(Kind.REQUEST, 2, 7, 2, "hi".getBytes(UTF_8));
    assertThat(HexFormat.ofDelimiter(" ").formatHex(frame.encode()))
        .isEqualTo("00 06 00 02 07 02 68 69");
  }

  @Test
  void theLargestFrameFitsOneTlsRecord() throws IOException {
    Frame frame =
        new Frame(
            Kind.REQUEST,
            Long.MAX_VALUE,
            127,
            Transport.MAX_MESSAGE_BYTES,
            new byte[Frame.CHUNK_BYTES]);
    assertThat(frame.encode().length).isLessThanOrEqualTo(16_367);
    assertThat(read(frame.encode())).usingRecursiveComparison().isEqualTo(frame);
  }

  @Test
  void randomBytesGiveABoundedFrameOrAnError() throws IOException {
    Random random = new Random(1);
    int accepted = 0;
    for (int trial = 0; trial < 50_000; trial++) {
      byte[] bytes = new byte[2 + random.nextInt(20)];
      random.nextBytes(bytes);
      if (random.nextInt(8) > 0 && bytes.length > 2) {
        bytes[0] = 0;
        bytes[1] = (byte) random.nextInt(bytes.length);
        bytes[2] = (byte) random.nextInt(10);
      }
      try {
        assertThat(read(bytes).size()).isBetween(0, Transport.MAX_MESSAGE_BYTES);
        accepted++;
      } catch (NearjoinException e) {
        assertThat(e.code()).isEqualTo(ErrorCode.DAMAGED);
      } catch (EOFException e) {
        assertThat(((bytes[0] & 0xff) << 8 | (bytes[1] & 0xff)) + 2).isGreaterThan(bytes.length);
      }
    }
    assertThat(accepted).isBetween(1000, 49_000);
  }

  private static Frame read(byte[] bytes) throws IOException {
    return Frame.read(new DataInputStream(new ByteArrayInputStream(bytes)));
  }
}
