package nearjoin.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Schedule;
import nearjoin.cluster.log.Settings;
import nearjoin.records.tokens.MatchSettings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NightlyRequestTest {
  private static final Instant NIGHT = Instant.parse("2027-03-01T02:00:00Z");

  private final LogState state = new LogState();
  private Duration elapsed = Duration.ZERO;
  private final NightlyRequest nights = new NightlyRequest(() -> elapsed.toNanos());

  @BeforeEach
  void found() {
    Settings settings = new Settings(MatchSettings.DEFAULT, new Schedule("02:00", "UTC"), 7, 60);
    state.apply(new Entry.Found(List.of(), null, settings, NIGHT.minusSeconds(60).toEpochMilli()));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 365})
  void aDateThatHasHadItsRunGetsNoSecondWhenAClockComesBack(int daysAhead) {
    assertThat(runsAt(NIGHT)).isEqualTo(1);
    assertThat(runsAt(NIGHT.plus(Duration.ofDays(daysAhead)).plusSeconds(30))).isEqualTo(2);
    assertThat(runsAt(NIGHT.plusSeconds(60))).isEqualTo(2);
    elapsed = Duration.ofHours(1);
    assertThat(runsAt(NIGHT.plus(elapsed))).isEqualTo(2);
    assertThat(runsAt(NIGHT.plus(Duration.ofDays(1)))).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 12})
  void aClockThatIsSlowForAWhileRunsNoDateTwice(int hoursBehind) {
    assertThat(runsAt(NIGHT)).isEqualTo(1);
    Instant slow = NIGHT.minus(Duration.ofHours(hoursBehind));
    assertThat(runsAt(slow)).isEqualTo(1);
    elapsed = Duration.ofMinutes(20);
    assertThat(runsAt(slow.plus(elapsed))).isEqualTo(1);
    assertThat(runsAt(NIGHT.plus(elapsed))).isEqualTo(1);
    assertThat(runsAt(NIGHT.plus(Duration.ofDays(1)))).isEqualTo(2);
  }

  private int runsAt(Instant now) {
    nights.dueAt(now, state).ifPresent(state::apply);
    assertThat(nights.dueAt(now, state)).isEmpty();
    return state.runs().newest(9).size();
  }
}
