package nearjoin.server.node.office;

import com.fasterxml.jackson.annotation.JsonProperty;
import nearjoin.cluster.log.Call;
import nearjoin.records.sources.ColumnProfile;
import nearjoin.records.sources.ColumnWatch;
import nearjoin.records.tokens.MatchSettings;
import org.jspecify.annotations.Nullable;

/**
 * Asks an office what its records have in the columns that the rules name. From cluster version 5.
 *
 * @param settings the cluster's, {@link MatchSettings#at} that office
 * @param accept whether to take unread columns for usual first
 * @param only the role or column to accept, or null for all
 */
public record ProfileRequest(
    @JsonProperty("settings") MatchSettings settings,
    @JsonProperty("accept") boolean accept,
    @JsonProperty("only") @Nullable String only) {

  public static final Call<ProfileRequest, ColumnProfile> CALL =
      new Call<>(155, "status", ProfileRequest.class, ColumnProfile.class);

  ColumnProfile answer(ColumnWatch watch) {
    return accept
        ? watch.accept(settings, it -> only == null || it.isCalled(only))
        : watch.profile(settings);
  }
}
