package nearjoin.server.node.credentials;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.CopyVersions;
import nearjoin.cluster.log.CredentialTable;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Retry;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Credentials;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.access.Renewal;
import nearjoin.config.access.Role;
import nearjoin.config.access.Terms;
import nearjoin.server.node.context.AuthorizingTransport;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.Announcer;
import nearjoin.server.node.membership.AnyVoter;
import nearjoin.server.node.membership.KnownRoster;
import nearjoin.server.node.voter.VoterLifecycle;

/** The credentials that the run log holds. Any node can check one; voters list and change them. */
public final class ClusterCredentials implements Credentials {
  /** How much later a repeat of a request may come, which moves the expiry that it asks for. */
  private static final Duration LONGEST_REPEAT = Duration.ofMinutes(15);

  /** Status must answer quickly, also when an office cannot fetch. */
  private static final Duration WAIT_IN_STATUS = Duration.ofSeconds(2);

  private final NodeContext context;
  private final KnownRoster roster;
  private final AnyVoter voters;
  private final VoterLifecycle voter;
  private final CredentialCopy copy;
  private final Announcer announcer;

  public ClusterCredentials(
      NodeContext context,
      KnownRoster roster,
      AnyVoter voters,
      VoterLifecycle voter,
      CredentialCopy copy,
      Announcer announcer) {
    this.context = context;
    this.roster = roster;
    this.voters = voters;
    this.voter = voter;
    this.copy = copy;
    this.announcer = announcer;
    CredentialCalls.FETCH.serve(
        new AuthorizingTransport(context.transport(), roster::requireMember),
        Retry.leftToCaller(context.timing(), this::share));
    CredentialCalls.RENEW_OWN.serve(
        new AuthorizingTransport(context.transport(), roster::requireMember),
        (_, asked) -> {
          Renewal renewal =
              Renewal.of(
                  asked.next(),
                  context.clock().instant().truncatedTo(ChronoUnit.SECONDS),
                  null,
                  null);
          logRenewal(new Entry.RenewCredential(asked.name(), asked.shown(), renewal));
          return Call.Nothing.NOTHING;
        });
    CredentialCalls.CHANGED.serve(
        new AuthorizingTransport(context.transport(), roster::requireVoter),
        (_, nothing) -> {
          copy.update();
          return nothing;
        });
  }

  @Override
  public Optional<Credential> holderOf(String secret) throws InterruptedException {
    return copy.holderOf(secret);
  }

  @Override
  public Optional<Credential> confirmedHolderOf(String secret) throws InterruptedException {
    return copy.confirmedHolderOf(secret);
  }

  @Override
  public Optional<Credential> knownHolderOf(String secret) {
    return copy.knownHolderOf(secret);
  }

  @Override
  public boolean isLogged(String secret) {
    return true;
  }

  @Override
  public void refreshFor(String secret) throws InterruptedException {
    copy.awaitCheckUnlessCutOff();
  }

  @Override
  public List<HashedCredential> all() {
    return copy.current();
  }

  @Override
  public boolean isUpgrading() {
    return !CredentialTable.holdsGrants(roster.get());
  }

  /** Confirmed with a quorum. */
  public List<Credential> list() throws InterruptedException {
    return confirmed().stream().map(HashedCredential::credential).toList();
  }

  /** Returns the offices that could not be told. */
  public List<String> add(HashedCredential added) throws InterruptedException {
    Credential asked = added.credential();
    List<HashedCredential> all = confirmed();
    requireRoom(all, added);
    for (HashedCredential held : all) {
      if (held.hasSecret(added.sha256()) && !held.credential().name().equals(asked.name())) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT, held.credential().name() + " has that secret. Make another.");
      }
    }
    asked.scope().forEach(log().read(LogState::roster)::member);
    boolean keyed = log().read(LogState::roster).clusterVersion() >= Release.FOURTH_VERSION;
    log().submit(new Entry.AddCredential(added, keyed ? HashedCredential.newSecret() : null));
    // The log keeps the first of two requests with one name and secret.
    Optional<Credential> kept = log().read(state -> state.credentials().named(asked.name()));
    if (kept.isPresent() && !isRepeat(asked, kept.get())) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "The cluster already has a credential named %s, with another role, other offices, other terms or another expiry. Revoke it first."
              .formatted(asked.name()));
    }
    // Any other is fetched when it is first shown, which spares a call to every office.
    Roster logged = log().read(LogState::roster);
    return announce(
        asked.office() != null || asked.role() == Role.ADMIN
            ? CredentialTable.holdersOf(asked, logged)
            : logged.voters());
  }

  /** Those of a restored backup that may have been revoked since. Confirmed with a quorum. */
  public List<HashedCredential> unconfirmed() throws InterruptedException {
    return log().readConfirmed(state -> state.requireRestored().credentials().unconfirmed());
  }

  /** Lets one of those work again. Returns the offices that could not be told. */
  public List<String> confirm(String name) throws InterruptedException {
    for (HashedCredential held : unconfirmed()) {
      if (held.credential().name().equals(name)) {
        log().submit(new Entry.AddCredential(held, HashedCredential.newSecret()));
      }
    }
    return announceChangeOf(name);
  }

  /** Whether every node can hold a credential's {@link Terms}. Confirmed with a quorum. */
  public boolean holdsTerms() throws InterruptedException {
    return log().readConfirmed(state -> state.roster().clusterVersion() >= Release.THIRD_VERSION);
  }

  /** As this voter's log has it now. */
  public Credential named(String name) {
    return log().read(state -> state.credentials().require(name)).credential();
  }

  /** Returns the offices that could not be told. A repeat tells them again. */
  public List<String> change(String name, Terms.Change change) throws InterruptedException {
    boolean timed = log().readConfirmed(state -> CredentialTable.holdsGrants(state.roster()));
    log().submit(new Entry.ChangeCredential(name, change, timed ? context.clock().millis() : null));
    return announceChangeOf(name);
  }

  /** For an admin. Returns the offices that could not be told. */
  public List<String> renew(String name, Renewal renewal) throws InterruptedException {
    logRenewal(new Entry.RenewCredential(name, null, renewal));
    return announceChangeOf(name);
  }

  /** For a writer, at any node. Returns once this node knows the next secret, also if cut off. */
  public void renewOwn(String name, String shownHash, String nextHash) throws InterruptedException {
    if (roster.get().clusterVersion() < Release.THIRD_VERSION) {
      throw new NearjoinException(
          ErrorCode.UNSUPPORTED_VERSION, "A renewal needs this release on every node first.");
    }
    voters.ask(CredentialCalls.RENEW_OWN, new CredentialCalls.RenewOwn(name, shownHash, nextHash));
    copy.update();
  }

  private void logRenewal(Entry.RenewCredential entry) throws InterruptedException {
    List<HashedCredential> all = confirmed();
    Credential renewed = named(entry.name());
    // From the fifth version on, the log itself knows which lifetimes are unknown.
    if (entry.askedBy() == null
        && entry.renewal().lifetimeMillis() == null
        && log()
            .read(
                state ->
                    state.roster().clusterVersion() < Release.FIFTH_VERSION
                        && state.credentials().mayPresumeLifetime(entry.name()))) {
      throw HashedCredential.unknownLifetime(entry.name());
    }
    // A further credential takes more room than a further secret.
    requireRoom(all, new HashedCredential(renewed, entry.renewal().sha256()));
    log().submit(entry);
  }

  private List<String> announceChangeOf(String name) throws InterruptedException {
    return announce(CredentialTable.holdersOf(named(name), log().read(LogState::roster)));
  }

  /** Returns the offices that could not be told. A repeat tells them again. */
  public List<String> revoke(String name) throws InterruptedException {
    List<HashedCredential> all = confirmed();
    Optional<HashedCredential> named =
        all.stream().filter(it -> it.credential().name().equals(name)).findFirst();
    // Release 0.4.0 took one secret under several names, and any of them would keep it working.
    List<String> aliases =
        all.stream()
            .filter(it -> named.filter(one -> one.sha256().equals(it.sha256())).isPresent())
            .map(it -> it.credential().name())
            .filter(alias -> !alias.equals(name))
            .toList();
    for (String alias : aliases) {
      log().submit(new Entry.RevokeCredential(alias));
    }
    log().submit(new Entry.RevokeCredential(name));
    Roster logged = log().read(LogState::roster);
    Collection<String> holders =
        named.isPresent() && aliases.isEmpty()
            ? CredentialTable.holdersOf(named.get().credential(), logged)
            : logged.members().keySet();
    // Their rosters keep the revocation from being undone by a restore of the voters.
    return Parallel.both(
            () -> announce(holders), () -> voter.require().membership().deliver(holders))
        .first();
  }

  /**
   * Tells the offices whose copies differ from this voter's log, and returns all that it has not
   * yet told.
   *
   * @param tags of the copies, by office
   */
  public Set<String> reconcile(Map<String, Integer> tags) throws InterruptedException {
    RunLog log = voter.caughtUpLog().orElse(null);
    if (log == null) {
      return Set.of();
    }
    Set<String> owed = announcer.notTold();
    List<String> behind =
        tags.entrySet().stream()
            .filter(
                it ->
                    owed.contains(it.getKey())
                        || !it.getValue()
                            .equals(
                                log.read(state -> CopyVersions.credentialsOf(state, it.getKey()))))
            .map(Map.Entry::getKey)
            .toList();
    if (!behind.isEmpty()) {
      var _ = tell(behind, WAIT_IN_STATUS);
    }
    return announcer.notTold();
  }

  /** A share that no message can carry would keep every later revocation from the offices. */
  private static void requireRoom(List<HashedCredential> all, HashedCredential added) {
    CredentialCalls.Share whole =
        new CredentialCalls.Share(Stream.concat(all.stream(), Stream.of(added)).toList());
    try {
      var _ = ControlCodec.decode(ControlCodec.encode(whole), CredentialCalls.Share.class);
    } catch (NearjoinException e) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "The credentials name too many offices in all. Revoke some, or limit auditors to fewer.",
          e);
    }
  }

  private boolean isRepeat(Credential asked, Credential kept) {
    Instant end = asked.expiry().orElse(Instant.MAX);
    Duration shift = Duration.between(kept.expiry().orElse(Instant.MAX), end).abs();
    Duration lifetime = Duration.between(context.clock().instant(), end).abs();
    return asked.role() == kept.role()
        && (kept.statedTerms() == null
            || !kept.terms().hasLifetime()
            || (asked.writesPlainly(isUpgrading()) == kept.writesPlainly(isUpgrading())
                && asked.mayRenewItself() == kept.mayRenewItself()))
        && Set.copyOf(asked.scope()).equals(Set.copyOf(kept.scope()))
        && shift.compareTo(LONGEST_REPEAT) <= 0
        && shift.compareTo(lifetime.dividedBy(10)) <= 0;
  }

  private List<String> announce(Collection<String> concerned) throws InterruptedException {
    return tell(concerned, context.timing().briefPatience());
  }

  /** Returns the offices that have not saved their share by the time that the answers pause. */
  private List<String> tell(Collection<String> offices, Duration quiet)
      throws InterruptedException {
    announcer.owe(offices);
    return List.copyOf(
        Parallel.askEachUntilQuiet(offices, quiet, announcer.beginRound()).failures().keySet());
  }

  private CredentialCalls.Share share(String office, CredentialCalls.Fetch request)
      throws InterruptedException {
    List<HashedCredential> needed =
        log()
            .readConfirmed(
                state -> state.requireRestored().credentials().shareOf(office, state.roster()));
    return new CredentialCalls.Share(
        CredentialTable.digest(needed).equals(request.knownDigest()) ? null : needed);
  }

  private List<HashedCredential> confirmed() throws InterruptedException {
    return log().readConfirmed(state -> state.requireRestored().credentials().all());
  }

  private RunLog log() {
    return voter.require().log();
  }
}
