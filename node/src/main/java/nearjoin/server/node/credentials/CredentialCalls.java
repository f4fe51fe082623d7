package nearjoin.server.node.credentials;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import nearjoin.cluster.log.Call;
import nearjoin.config.access.HashedCredential;
import org.jspecify.annotations.Nullable;

/** The messages by which nodes keep their copies of the cluster's credentials current. */
final class CredentialCalls {
  private static final String PHASE = "credentials";

  /** From any member to a voter. */
  static final Call<Fetch, Share> FETCH = new Call<>(58, PHASE, Fetch.class, Share.class);

  /** From a voter to any member, which answers once it has fetched its share. */
  static final Call<Call.Nothing, Call.Nothing> CHANGED =
      new Call<>(59, PHASE, Call.Nothing.class, Call.Nothing.class);

  /** From a writer's office to a voter, from cluster version 3. */
  static final Call<RenewOwn, Call.Nothing> RENEW_OWN =
      new Call<>(160, PHASE, RenewOwn.class, Call.Nothing.class);

  private CredentialCalls() {}

  /** The hashes of the secret that the writer showed, and of its next one. */
  record RenewOwn(
      @JsonProperty("name") String name,
      @JsonProperty("shown") String shown,
      @JsonProperty("next") String next) {}

  record Fetch(@JsonProperty("knownDigest") String knownDigest) {}

  /**
   * The credentials that one node needs.
   *
   * @param credentials null if the asker has these already
   */
  record Share(@JsonProperty("credentials") @Nullable List<HashedCredential> credentials) {}
}
