package nearjoin.server.node.context;

import com.fasterxml.jackson.annotation.JsonProperty;
import nearjoin.cluster.coordinator.Progress;
import nearjoin.cluster.log.RunReport;
import org.jspecify.annotations.Nullable;

/**
 * A run as a client watches it.
 *
 * @param report brief until the run is finished, so that watching stays cheap
 * @param progress of the run under way: this one, or the one that it is queued behind
 */
public record RunView(
    @JsonProperty("report") RunReport report,
    @JsonProperty("progress") @Nullable Progress progress) {}
