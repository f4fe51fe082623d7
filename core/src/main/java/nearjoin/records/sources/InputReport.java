package nearjoin.records.sources;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;

/**
 * What an auditor should know about one office's records at a cutoff.
 *
 * @param sources when each source's last good pass began, in milliseconds of the office's clock
 * @param withoutTokens how many records can match nothing
 * @param missingFields the fields that count, but that none of the office's live records has
 */
public record InputReport(
    @JsonProperty("sources") Map<String, Long> sources,
    @JsonProperty("withoutTokens") long withoutTokens,
    @JsonProperty("missingFields") List<String> missingFields) {

  /** Such a report is neither sent nor logged. */
  public boolean saysNothing() {
    return sources.isEmpty() && withoutTokens == 0 && missingFields.isEmpty();
  }
}
