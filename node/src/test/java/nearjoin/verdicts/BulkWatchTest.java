package nearjoin.verdicts;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import nearjoin.cluster.log.VerdictLog;
import nearjoin.verdicts.model.Subject;
import nearjoin.verdicts.model.VerdictEvent;
import org.junit.jupiter.api.Test;

class BulkWatchTest {
  private static final Duration QUIET = Duration.ofSeconds(20);

  private final List<byte[]> events = new ArrayList<>();
  private long nanos;
  private final BulkWatch watch = new BulkWatch(QUIET, () -> nanos);

  @Test
  void aBulkVerdictIsArrivingUntilNoMoreOfItHasComeForAWhile() {
    assertThat(after(VerdictEvent.Kind.GIVEN, 100)).as("what was there at the start").isFalse();
    assertThat(after(VerdictEvent.Kind.GIVEN, 3)).as("single verdicts").isFalse();
    assertThat(after(VerdictEvent.Kind.CARRIED, 100)).as("the leader's own").isFalse();
    assertThat(after(VerdictEvent.Kind.GIVEN, 100)).isTrue();

    nanos += QUIET.toNanos() - 1;
    assertThat(after(VerdictEvent.Kind.GIVEN, 1)).isTrue();
    nanos++;
    assertThat(after(VerdictEvent.Kind.GIVEN, 1)).isFalse();
  }

  private boolean after(VerdictEvent.Kind kind, int count) {
    VerdictEvent event =
        new VerdictEvent(
            new Subject.Key(1, 2),
            kind,
            0,
            0,
            2,
            List.of(),
            1,
            "ada",
            Instant.EPOCH,
            null,
            "",
            List.of());
    events.addAll(Collections.nCopies(count, event.encode()));
    return watch.isArriving(new VerdictLog.Head(List.of(), 0, 0, List.copyOf(events), 0, 0, 0));
  }
}
