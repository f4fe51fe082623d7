package nearjoin.server.api.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import nearjoin.common.codec.Fuzz;
import org.junit.jupiter.api.Test;

class UrlPartsTest {
  @Test
  void aMangledAddressIsSplitOrRefused() {
    Fuzz.DEFAULT.check(
        "records/d%C3%A9ed%2F7+x?id=%E2%82%AC&run=1".getBytes(ISO_8859_1),
        bytes -> {
          String[] parts = ("/v1/" + new String(bytes, ISO_8859_1)).split("\\?", 2);
          assertThat(UrlParts.segments(parts[0])).startsWith("", "v1");
          String query = parts.length == 2 ? parts[1] : "";
          assertThat(UrlParts.query(query).isEmpty()).isEqualTo(query.matches("&*"));
        });
  }
}
