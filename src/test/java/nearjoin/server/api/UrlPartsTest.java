package nearjoin.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import nearjoin.common.codec.Fuzz;
import org.junit.jupiter.api.Test;

class UrlPartsTest {
  @Test
  void aMangledAddressIsSplitOrRefused() {
    Fuzz.DEFAULT.check(
        "records/d%C3%A9ed%2F7+x?id=%E2%82%AC&run=1".getBytes(ISO_8859_1),
        bytes -> {
          URI uri = parsedAsByTheServer("/v1/" + new String(bytes, ISO_8859_1));
          assertThat(UrlParts.segments(uri)).startsWith("", "v1");
          assertThat(UrlParts.query(uri).isEmpty()).isEqualTo(uri.getRawQuery() == null);
        });
  }

  private static URI parsedAsByTheServer(String address) throws IOException {
    try {
      return new URI(address);
    } catch (URISyntaxException e) {
      throw new IOException(e);
    }
  }
}
