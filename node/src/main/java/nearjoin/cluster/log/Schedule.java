package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * When the cluster runs by itself each night.
 *
 * @param time on the local clock, such as {@code 02:30}
 * @param zone such as {@code Europe/Lisbon}
 */
public record Schedule(@JsonProperty("time") String time, @JsonProperty("zone") String zone) {

  public Schedule {
    try {
      time = LocalTime.parse(time).toString();
      zone = ZoneId.of(zone).getId();
    } catch (DateTimeException e) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "A schedule is a time such as 02:30 and a zone such as Europe/Lisbon; found '%s' and '%s'."
              .formatted(time, zone));
    }
  }

  /** The latest start at or before {@code now}. Clock changes leave one start on each date. */
  public ZonedDateTime latestStart(Instant now) {
    LocalDate today = LocalDate.ofInstant(now, ZoneId.of(zone));
    ZonedDateTime start = startOn(today);
    return start.toInstant().isAfter(now) ? startOn(today.minusDays(1)) : start;
  }

  private ZonedDateTime startOn(LocalDate date) {
    return ZonedDateTime.of(date, LocalTime.parse(time), ZoneId.of(zone));
  }
}
