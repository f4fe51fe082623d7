package nearjoin.server.enrolment;

import com.fasterxml.jackson.annotation.JsonProperty;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.ClientCall;
import nearjoin.cluster.log.ForwardedCalls;
import nearjoin.cluster.log.Member;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.config.access.Credential;
import nearjoin.server.node.context.Peering;
import org.jspecify.annotations.Nullable;

/** The calls that only the voter with the authority's folder can answer. */
final class SigningCalls {
  static final String PHASE = "certificates";
  static final Call<Invite, String> INVITE = new Call<>(35, PHASE, Invite.class, String.class);
  static final Call<OfficeCertificates, OfficeCertificates> RENEW =
      new Call<>(36, PHASE, OfficeCertificates.class, OfficeCertificates.class);

  private SigningCalls() {}

  /**
   * Asks for a token.
   *
   * @param joining null for an office that is a member already
   * @param inviterHash of the secret that was shown. Before cluster version 4, a voter gave none
   * @param inviterAt the voter whose own file has that secret; null if the run log has it
   */
  record Invite(
      @JsonProperty("office") String office,
      @JsonProperty("joining") @Nullable Member joining,
      @JsonProperty("lifetimeSeconds") long lifetimeSeconds,
      @JsonProperty("by") String by,
      @JsonProperty("inviter") @Nullable Credential inviter,
      @JsonProperty("inviterHash") @Nullable String inviterHash,
      @JsonProperty("inviterAt") @Nullable String inviterAt,
      @JsonProperty("ticket") ForwardedCalls.@Nullable Ticket ticket) {}

  /** An office's certificates as PEM: the present ones in a question, and new ones in an answer. */
  record OfficeCertificates(
      @JsonProperty("node") String node, @JsonProperty("https") @Nullable String https) {}

  /** A voter without the folder says so, and the next is asked. */
  static NearjoinException noAuthority() {
    return new NearjoinException(
        ErrorCode.NOT_FOUND,
        "No voter holds the authority. Give one an 'authority_folder', or use `nearjoin authority issue` and `renew`.");
  }

  static <Q, A> A askSigner(Peering peers, Call<Q, A> call, Q question, Timing timing)
      throws InterruptedException {
    NearjoinException reason = noAuthority();
    for (String voter : peers.roster().get().voters()) {
      ClientCall.current().ifPresent(ClientCall::requireClient);
      try {
        return call.ask(peers.members(), voter, question, timing.briefPatience());
      } catch (NearjoinException e) {
        if (e.code().mayPass()) {
          reason = e;
        } else if (e.code() != ErrorCode.NOT_FOUND) {
          throw e;
        }
      }
    }
    throw reason;
  }
}
