package nearjoin.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Schedule;
import nearjoin.cluster.log.Settings;
import nearjoin.records.tokens.MatchSettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NightlyRequestTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 365})
  void aDateThatHasHadItsRunGetsNoSecondWhenAClockComesBack(int daysAhead) {
    Instant night = Instant.parse("2027-03-01T02:00:00Z");
    Settings settings = new Settings(MatchSettings.DEFAULT, new Schedule("02:00", "UTC"), 7, 60);
    LogState state = new LogState();
    state.apply(new Entry.Found(List.of(), null, settings, night.minusSeconds(60).toEpochMilli()));
    Instant wrong = night.plus(Duration.ofDays(daysAhead)).plusSeconds(30);
    List<Integer> runsSoFar = new ArrayList<>();

    for (Instant now :
        List.of(night, wrong, night.plusSeconds(60), night.plus(Duration.ofDays(1)))) {
      NightlyRequest.dueAt(now, state).ifPresent(state::apply);
      assertThat(NightlyRequest.dueAt(now, state)).isEmpty();
      runsSoFar.add(state.runs().newest(9).size());
    }

    assertThat(runsSoFar).containsExactly(1, 2, 2, 3);
  }
}
