package nearjoin.join.signatures.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import nearjoin.net.transport.Arrivals.Total;
import org.junit.jupiter.api.Test;

class SlowLinksTest {
  private final SlowLinks links = new SlowLinks();

  @Test
  void anOfficesRateIsThatToAllOwnersWithEachCountedOnce() {
    Map<String, Total> senders = Map.of("a", new Total(100_000, Duration.ofSeconds(50)));
    links.add("hub-1", senders);
    links.add("hub-1", senders);
    links.add("hub-2", senders);

    assertThat(links.advice())
        .singleElement()
        .asString()
        .contains("from a to hub-1, hub-2 carried only 32 kbit/s, for 50.0 s");
  }

  @Test
  void aLargeOfficeOnASoundLinkIsTimedButNotBlamed() {
    links.add("hub-1", Map.of("a", new Total(1L << 30, Duration.ofHours(1))));

    assertThat(links.times()).containsEntry("a", Duration.ofHours(1));
    assertThat(links.advice()).isEmpty();
  }

  @Test
  void aLateOfficesSignaturesAreNotBookedToTheJoin() {
    Timeline timeline = new Timeline();
    timeline.reach(Timeline.Phase.JOIN);
    assertThat(timeline.reach(Timeline.Phase.SIGNATURES)).isEqualTo(Timeline.Phase.JOIN);
    timeline.reach(Timeline.Phase.RESULT);

    assertThat(timeline.phaseTimes()).contains("signatures");
  }
}
