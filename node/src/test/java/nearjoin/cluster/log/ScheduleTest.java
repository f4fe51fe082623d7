package nearjoin.cluster.log;

import static nearjoin.common.disk.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import org.junit.jupiter.api.Test;

class ScheduleTest {
  /** In Berlin, 02:30 is skipped on one night of the year and comes twice on another. */
  @Test
  void everyDateHasOneStartWhateverTheClocksDo() {
    Schedule schedule = new Schedule("02:30", "Europe/Berlin");
    Stream<ZonedDateTime> starts =
        Stream.iterate(
                Instant.parse("2027-01-01T01:30:00Z"), now -> now.plus(Duration.ofMinutes(30)))
            .limit(365 * 48)
            .map(schedule::latestStart)
            .distinct();
    assertThat(starts.map(ZonedDateTime::toLocalDate)).hasSize(365).doesNotHaveDuplicates();
  }

  @Test
  void aBadTimeOrZoneIsRefused() {
    assertFails(ErrorCode.BAD_INPUT, "25:00", () -> new Schedule("25:00", "UTC"));
    assertFails(ErrorCode.BAD_INPUT, "Atlantis", () -> new Schedule("02:00", "Atlantis"));
  }
}
