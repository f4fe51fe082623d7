package nearjoin.records.sources;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What an auditor should know about one office's records at a cutoff.
 *
 * @param sources when each source's last good pass began, in milliseconds of the office's clock
 * @param withoutTokens how many records can match nothing
 * @param missingFields the fields that count, but that none of the office's live records has
 * @param unread from cluster version 5 on, since an older voter would drop them
 */
public record InputReport(
    @JsonProperty("sources") Map<String, Long> sources,
    @JsonProperty("withoutTokens") long withoutTokens,
    @JsonProperty("missingFields") List<String> missingFields,
    @JsonProperty("unread") @JsonInclude(JsonInclude.Include.NON_EMPTY) List<UnreadColumn> unread) {

  public InputReport {
    unread = Objects.requireNonNullElse(unread, List.of());
  }

  public InputReport with(List<UnreadColumn> columns) {
    return new InputReport(sources, withoutTokens, missingFields, columns);
  }

  /** Such a report is neither sent nor logged. */
  public boolean saysNothing() {
    return sources.isEmpty() && withoutTokens == 0 && missingFields.isEmpty() && unread.isEmpty();
  }
}
