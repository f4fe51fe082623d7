package nearjoin.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Locale;
import nearjoin.common.error.NearjoinException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WebhookOutboxTest {
  private static final Entry SET =
      new Entry.SetWebhook(new WebhookReceiver("unused", null), WebhookSecret.random(), 1);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyRunThatEndsGetsOneMessage_whicheverEntryEndsIt(long seed) {
    RandomEntries entries = new RandomEntries(seed);
    LogState state = new LogState();
    state.apply(entries.next(state));
    state.apply(SET);
    for (int index = 0; index < 600; index++) {
      try {
        state.apply(entries.next(state));
      } catch (NearjoinException _) {
        // Not every entry fits.
      }
      if (index % 7 == 0) {
        state = ControlCodec.decodeSnapshot(ControlCodec.encode(state));
      }
    }
    assertThat(state.webhook().orElseThrow().waiting())
        .extracting(message -> message.type() + message.run())
        .hasSizeGreaterThan(40)
        .containsExactlyInAnyOrderElementsOf(
            state.runs().newest(1000).stream()
                .filter(RunReport::finished)
                .map(run -> "run." + run.state().name().toLowerCase(Locale.ROOT) + run.run())
                .toList());
  }

  @Test
  void onlyTheNewestMessagesAreKept() {
    LogState state = new LogState();
    state.apply(new RandomEntries(1).next(state));
    state.apply(SET);
    for (int run = 1; run <= WebhookOutbox.MOST_WAITING + 2; run++) {
      state.apply(new Entry.RequestRun("key" + run, run, run));
      state.apply(new Entry.Fail(run, "It failed.", run));
    }
    assertThat(state.webhook().orElseThrow().waiting())
        .extracting(WebhookMessage::run)
        .hasSize(WebhookOutbox.MOST_WAITING)
        .startsWith(3L);
  }
}
