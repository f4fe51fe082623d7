package nearjoin.cluster.resultstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import nearjoin.cluster.log.ClientCall;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.Release;
import org.junit.jupiter.api.Test;

class BegunCallTest {
  @Test
  void aLaterPollDoesNotEndAnErasureThatHasBegun() throws Exception {
    MemoryLog log = LoneVoter.founded(List.of());
    log.append(new Entry.NoteRelease(LoneVoter.NAME, Release.THIS));
    ClientCall first = new ClientCall("key", 1, () -> false);
    Entry step = new Entry.BeginErasure("north", "7", 0);
    new ClientCall("key", 2, () -> false).replaceEarlierAttempts(log);
    assertThatThrownBy(() -> first.guard(step, log)).isInstanceOf(ClientCall.GivenUp.class);

    first.finishWithoutClient();

    assertThat(first.guard(step, log)).isEqualTo(step);
  }
}
