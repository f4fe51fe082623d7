package nearjoin.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import org.junit.jupiter.api.Test;

class WebhookReceiverTest {
  @Test
  void aContainersNameServesWithoutTls() throws Exception {
    String url = WebhookReceiver.of("http://night_hook:8080/a_b", null).url();

    assertThat(URI.create(url).toURL()).hasHost("night_hook").hasPort(8080);
    assertThat(WebhookReceiver.isUsable("http://ada:secret@night_hook/")).isFalse();
    assertThat(WebhookReceiver.isUsable("http://night_hook:70000/")).isFalse();
    assertThatThrownBy(() -> WebhookReceiver.of("https://night_hook/", null))
        .hasMessageContaining("underscore");
  }
}
