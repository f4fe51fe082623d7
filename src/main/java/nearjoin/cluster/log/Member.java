package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * An office of the cluster.
 *
 * @param address the {@code host:port} at which other nodes reach it
 * @param api the URL at which clients reach it
 * @param voter whether it holds the run log and the results
 * @param ownerFit whether its link and machine are fit to own a shard
 */
public record Member(
    @JsonProperty("office") String office,
    @JsonProperty("address") String address,
    @JsonProperty("api") String api,
    @JsonProperty("voter") boolean voter,
    @JsonProperty("ownerFit") boolean ownerFit) {

  Member withVoter(boolean isVoter) {
    return new Member(office, address, api, isVoter, ownerFit);
  }
}
