package nearjoin.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class WebhookSecretTest {
  /** The convention's reference example. */
  @Test
  void itSignsAsTheConventionDoes() {
    WebhookSecret secret = new WebhookSecret("whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw");
    assertThat(secret.sign("msg_p5jXN8AQM9LWM0D4loKWxJek", 1614265330, "{\"test\": 2432232314}"))
        .isEqualTo("v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=");
    assertThat(secret.toString()).doesNotContain("MfKQ");
  }

  @Test
  void aWeakOrMalformedOneIsRefused() {
    for (String text :
        List.of(
            "",
            "A".repeat(32),
            "whsec_AAAA",
            "whsec_" + "!".repeat(32),
            "whsec_" + "A".repeat(88))) {
      assertThatThrownBy(() -> new WebhookSecret(text))
          .hasMessageContaining("24 to 64 random bytes");
    }
  }
}
