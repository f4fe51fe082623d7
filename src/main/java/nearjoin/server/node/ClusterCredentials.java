package nearjoin.server.node;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.concurrent.Parallel;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Credentials;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.access.Role;
import nearjoin.server.node.CredentialCalls.Share;
import org.jspecify.annotations.Nullable;

/** The credentials that the run log holds. Any node can check one; voters list and change them. */
public final class ClusterCredentials implements Credentials {
  private final NodeContext context;
  private final VoterLifecycle voter;
  private final CredentialCopy copy;

  ClusterCredentials(
      NodeContext context, KnownRoster roster, AnyVoter voters, VoterLifecycle voter) {
    this.context = context;
    this.voter = voter;
    copy = new CredentialCopy(context, roster, voters);
    CredentialCalls.FETCH.serve(
        new AuthorizingTransport(context.transport(), roster::requireMember), this::share);
    CredentialCalls.CHANGED.serve(
        new AuthorizingTransport(context.transport(), roster::requireVoter),
        (_, nothing) -> {
          copy.fetch();
          return nothing;
        });
  }

  @Override
  public Optional<Credential> holderOf(String secret) throws InterruptedException {
    return copy.holderOf(secret);
  }

  @Override
  public List<Credential> holders() {
    return copy.holders();
  }

  /** Confirmed with a quorum. */
  public List<Credential> list() throws InterruptedException {
    return log().readConfirmed(state -> state.credentials().all()).stream()
        .map(HashedCredential::credential)
        .toList();
  }

  /** Returns the offices that could not be told. */
  public List<String> add(HashedCredential added) throws InterruptedException {
    added.credential().scope().forEach(log().readConfirmed(LogState::roster)::member);
    log().submit(new Entry.AddCredential(added));
    return announce(added.credential());
  }

  /** Returns the offices that could not be told. A repeat tells them again. */
  public List<String> revoke(String name) throws InterruptedException {
    Optional<Credential> revoked = log().readConfirmed(state -> state.credentials().named(name));
    log().submit(new Entry.RevokeCredential(name));
    return announce(revoked.orElse(null));
  }

  /**
   * Only an admin's credential, or one that is no longer known, is worth a call to every office.
   */
  private List<String> announce(@Nullable Credential changed) throws InterruptedException {
    List<String> concerned =
        log().read(LogState::roster).members().values().stream()
            .filter(
                member ->
                    member.voter()
                        || changed == null
                        || changed.role() == Role.ADMIN
                        || member.office().equals(changed.office()))
            .map(Member::office)
            .toList();
    Duration patience = context.timing().briefPatience();
    return List.copyOf(
        Parallel.askEachUntilQuiet(
                concerned,
                patience,
                office ->
                    CredentialCalls.CHANGED.ask(
                        context.transport(), office, Call.Nothing.NOTHING, patience))
            .failures()
            .keySet());
  }

  private Share share(String office, CredentialCalls.Fetch request) throws InterruptedException {
    List<HashedCredential> needed =
        log()
            .readConfirmed(
                state ->
                    state.credentials().all().stream()
                        .filter(
                            it ->
                                it.credential().office() == null
                                    || office.equals(it.credential().office())
                                    || state.roster().hasVoter(office))
                        .toList());
    return new Share(Share.digest(needed).equals(request.knownDigest()) ? null : needed);
  }

  private RunLog log() {
    return voter.require().log();
  }
}
