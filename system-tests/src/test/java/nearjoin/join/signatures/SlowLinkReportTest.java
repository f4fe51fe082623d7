package nearjoin.join.signatures;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.net.transport.Arrivals.Total;
import nearjoin.net.transport.ForwardingTransport;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Transport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an owner's transport has measured reaches the report of that run, and of no other. */
class SlowLinkReportTest {
  private final AtomicInteger minutes = new AtomicInteger();
  private final AtomicBoolean slow = new AtomicBoolean();

  private record Measuring(Transport inner, AtomicInteger minutes) implements ForwardingTransport {
    @Override
    public Map<String, Total> arrivals() {
      int sent = minutes.get();
      return Map.of("b", new Total(120_000L * sent, Duration.ofMinutes(sent)));
    }
  }

  @Test
  void theReportNamesTheLinkAndItsCure(@TempDir Path folder) {
    try (SignatureRig rig = new SignatureRig(folder, List.of("a", "b", "c"), 1, 1)) {
      rig.runs.clusterVersion = 5;
      rig.transports = real -> new Measuring(real, minutes);
      rig.bePatient();
      rig.network.intercept(
          (_, callee, route) -> {
            if (slow.get() && callee.equals("b") && route.equals(SignatureRoutes.BATCHES)) {
              minutes.incrementAndGet();
            }
            return MemoryNetwork.Verdict.DELIVER;
          });
      assertThat(night(rig)).doesNotContainKey("advice");

      slow.set(true);
      Map<String, String> notes = night(rig);
      assertThat(notes.get("slowest_offices")).startsWith("b ");
      assertThat(notes.get("advice")).contains("link from b to", "only 16 kbit/s", "widen it");

      slow.set(false);
      assertThat(night(rig)).doesNotContainKey("advice");
    }
  }

  private static Map<String, String> night(SignatureRig rig) {
    rig.registry.randomDay(30, 300);
    return rig.runExactly().notes();
  }
}
