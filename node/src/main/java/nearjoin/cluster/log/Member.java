package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * A node of the cluster: an office, or a hub. The last two fields are left out while they are
 * unset, since earlier releases do not know them.
 *
 * @param office its name
 * @param address the {@code host:port} at which other nodes reach it
 * @param api the URL at which clients reach it
 * @param voter whether it holds the run log and the results
 * @param ownerFit whether its link and machine are fit to own a shard
 * @param hub whether it is a node without records
 * @param site shared by the members that are behind one link; null if it has a link to itself
 */
public record Member(
    @JsonProperty("office") String office,
    @JsonProperty("address") String address,
    @JsonProperty("api") String api,
    @JsonProperty("voter") boolean voter,
    @JsonProperty("ownerFit") boolean ownerFit,
    @JsonProperty("hub") @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hub,
    @JsonProperty("site") @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String site) {

  /** An office with a link to itself. */
  public Member(String office, String address, String api, boolean voter, boolean ownerFit) {
    this(office, address, api, voter, ownerFit, false, null);
  }

  public Member at(String newAddress, String newApi) {
    return new Member(office, newAddress, newApi, voter, ownerFit, hub, site);
  }

  Member withVoter(boolean isVoter) {
    return new Member(office, address, api, isVoter, ownerFit, hub, site);
  }

  /** The cluster version that it takes to know such a member. */
  public int sinceVersion() {
    return hub || site != null ? Release.THIRD_VERSION : Release.FIRST_VERSION;
  }
}
