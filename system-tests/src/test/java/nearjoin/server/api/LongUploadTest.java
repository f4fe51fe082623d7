package nearjoin.server.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongUploadTest {
  private LoneOffice office;

  @BeforeEach
  void start(@TempDir Path home) throws IOException {
    office = new LoneOffice(home, "north");
  }

  @AfterEach
  void stop() {
    office.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "Expect: 100-continue\r\n"})
  void aClientThatSendsEverythingBeforeItReadsLearnsItsBadLine(String header) throws IOException {
    byte[] rest = "\n".repeat(1 << 20).getBytes(US_ASCII);
    try (Socket socket = beginUpload(header, 3 + 100L * rest.length)) {
      if (!header.isEmpty()) {
        assertThat(socket.getInputStream().readNBytes(12)).asString(US_ASCII).endsWith("100");
      }
      OutputStream out = socket.getOutputStream();
      out.write("{}\n".getBytes(US_ASCII));
      for (int i = 0; i < 100; i++) {
        out.write(rest);
      }
      socket.shutdownOutput();
      assertThat(socket.getInputStream().readAllBytes()).asString(US_ASCII).contains("\"line\":1");
    }
  }

  @Test
  @Timeout(120)
  void theNodeTellsHowMuchOfANamedUploadHasArrived() throws Exception {
    try (Socket upload = beginUpload("Nearjoin-Call: first\r\n", 1_000)) {
      upload.getOutputStream().write("{\"id\":".getBytes(US_ASCII));
      while (!askAbout("first").contains("Nearjoin-Progress: 6\r\n")) {
        Thread.sleep(10);
      }
      assertThat(askAbout("second")).doesNotContain("Nearjoin-Progress");
    }
  }

  private String askAbout(String call) throws IOException {
    try (Socket probe = send("GET /ready", "Nearjoin-Progress-Of: " + call + "\r\n")) {
      return new String(probe.getInputStream().readAllBytes(), US_ASCII);
    }
  }

  private Socket beginUpload(String header, long length) throws IOException {
    return send(
        "POST /v1/offices/north/records",
        "%sAuthorization: Bearer %s\r\nContent-Length: %d\r\n"
            .formatted(header, office.secret(), length));
  }

  private Socket send(String call, String headers) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), office.port());
    String head = call + " HTTP/1.1\r\nHost: localhost\r\n" + headers + "\r\n";
    socket.getOutputStream().write(head.getBytes(US_ASCII));
    return socket;
  }
}
