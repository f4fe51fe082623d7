package nearjoin.server.node;

import static java.util.stream.Collectors.joining;
import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import nearjoin.cluster.backup.VoterBackup;
import nearjoin.cluster.backup.VoterRestore;
import nearjoin.cluster.entities.EntityStore;
import nearjoin.cluster.erasure.Eraser;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.ForwardedCalls;
import nearjoin.cluster.log.FoundingKind;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Retry;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.Settings;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.pki.Revocations;
import nearjoin.records.store.Version;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.context.RunView;
import nearjoin.server.node.credentials.ClusterCredentials;
import nearjoin.server.node.credentials.CredentialCopy;
import nearjoin.server.node.membership.AnyVoter;
import nearjoin.server.node.membership.KnownRoster;
import nearjoin.server.node.office.RecordsAtCutoff;
import nearjoin.server.node.status.ClusterStatus;
import nearjoin.server.node.status.StatusRound;
import nearjoin.server.node.voter.Founded;
import nearjoin.server.node.voter.RunPages;
import nearjoin.server.node.voter.Voter;
import nearjoin.server.node.voter.VoterLifecycle;
import nearjoin.server.node.voter.Webhook;
import nearjoin.server.search.SearchAnswer;
import nearjoin.server.search.SearchRequest;
import nearjoin.verdicts.store.VerdictStore;
import org.jspecify.annotations.Nullable;

/** Hands each of a client's requests to the part that answers it. */
record NodeControl(
    NodeContext context,
    KnownRoster roster,
    AnyVoter voters,
    VoterLifecycle voterRole,
    ClusterCredentials credentials,
    CredentialCopy copy,
    ForwardedCalls forwarded)
    implements Control {

  @Override
  public RunReport startRun(String key, @Nullable Duration deadline) throws InterruptedException {
    Long millis = deadline == null ? null : deadline.toMillis();
    return forward(NodeCalls.START, ticket -> new NodeCalls.Start(key, millis, ticket));
  }

  @Override
  public RunView watchRun(long run, Duration wait) throws InterruptedException {
    return ask(NodeCalls.WATCH, new NodeCalls.Watch(run, wait.toMillis()));
  }

  @Override
  public RunReport cancelRun(long run) throws InterruptedException {
    return forward(NodeCalls.CANCEL_FOR_CLIENT, ticket -> new NodeCalls.Cancel(run, ticket));
  }

  @Override
  public List<RunReport> runs(int limit) throws InterruptedException {

    List<RunReport> reports = RunPages.ask(voters, limit);
    copy.checkUnlessJustDone();
    return reports;
  }

  @Override
  public Optional<RunReport> latestComplete() throws InterruptedException {
    return ask(NodeCalls.LATEST, NOTHING).reports().stream().findFirst();
  }

  @Override
  public ClusterStatus status() throws InterruptedException {
    StatusRound round = StatusRound.ask(context, roster.get());
    if (voterRole.current().isEmpty()) {
      roster.refreshFrom(round.reachableVoters());
      copy.checkUnlessJustDone();
    }
    Roster newest = roster.get();
    StatusRound last = newest.equals(round.roster()) ? round : StatusRound.ask(context, newest);
    return last.status(credentials.reconcile(last.credentialTags()));
  }

  @Override
  public Settings settings() throws InterruptedException {
    return ask(NodeCalls.SETTINGS, NOTHING);
  }

  @Override
  public Settings changeSettings(UnaryOperator<Settings> change) throws InterruptedException {
    RunLog log = voterRole.require().log();
    while (true) {
      Settings before = log.readConfirmed(LogState::settings);
      Settings after = change.apply(before);
      after.requireKnownAt(log.read(LogState::roster).clusterVersion());
      try {
        // The log keeps no revision, and an older voter could not read a newer one.
        log.submit(
            new Entry.ChangeSettings(
                before.inRevision(0), after.inRevision(0), voterRole.require().agreedMillis()));
        return after;
      } catch (NearjoinException e) {
        // This refusal means that another change succeeded, so the loop cannot spin.
        if (e.code() != ErrorCode.SUPERSEDED) {
          throw e;
        }
      }
    }
  }

  @Override
  public Set<String> tellOffices() throws InterruptedException {
    Voter voter = voterRole.require();
    return voter.membership().deliver(voter.log().read(LogState::roster).offices());
  }

  @Override
  public List<Member> members() throws InterruptedException {
    Roster known = roster.get();
    ask(NodeCalls.CHECK_IN, roster.hello(known, null).onBehalfOfClient())
        .news()
        .after(known)
        .ifPresent(roster::adopt);
    return List.copyOf(roster.get().members().values());
  }

  @Override
  public void putMember(Member member) throws InterruptedException {
    voterRole.require().membership().put(member);
  }

  @Override
  public List<String> confirmOffices(Collection<String> offices) throws InterruptedException {
    return voterRole.require().membership().confirm(offices);
  }

  @Override
  public List<String> disputedOffices() {
    return roster.get().disputed();
  }

  @Override
  public boolean retire(String office) throws InterruptedException {
    return voterRole.require().membership().retire(office);
  }

  @Override
  public Founded found(FoundingKind kind, String... voters) throws InterruptedException {
    return voterRole.found(kind, Set.copyOf(List.of(voters)));
  }

  @Override
  public void replaceVoter(String leaving, String joining) throws InterruptedException {
    voterRole.require().replacement().replace(leaving, joining, forwarded);
  }

  @Override
  public void addVoters(String first, String second) throws InterruptedException {
    voterRole.require().replacement().add(List.of(first, second), forwarded);
  }

  @Override
  public AcceptedLoss acceptLoss(String office, String reason) throws InterruptedException {
    return voterRole.require().membership().acceptLoss(office, reason);
  }

  @Override
  public Set<String> revoke(String... entries) throws InterruptedException {
    return voterRole.require().membership().revoke(List.of(entries));
  }

  @Override
  public Revocations revocations() throws InterruptedException {
    return new Revocations(voterRole.require().log().readConfirmed(LogState::roster).revoked());
  }

  @Override
  public Map<String, Long> retiredAtMillis() {
    return voterRole
        .current()
        .map(voter -> voter.log().read(state -> state.members().retiredAtMillis()))
        .orElse(Map.of());
  }

  @Override
  public void trustThisVoter() {
    voterRole.trust();
  }

  @Override
  public List<Version> fetchRecords(String office, RecordsAtCutoff request)
      throws InterruptedException {
    return request.ask(context.transport(), office, context.timing().briefPatience());
  }

  @Override
  public RecordsAtCutoff.Found fetchFirstRecords(String office, RecordsAtCutoff request)
      throws InterruptedException {
    return request.askOnce(context.transport(), office, context.timing().briefPatience());
  }

  @Override
  public SearchAnswer search(String office, SearchRequest request) throws InterruptedException {
    if (roster.get().clusterVersion() < Release.THIRD_VERSION) {
      throw new NearjoinException(
          ErrorCode.UNSUPPORTED_VERSION, "A search needs this release on every node first.");
    }
    return request.ask(context.transport(), office, context.timing().briefPatience());
  }

  @Override
  public VerdictStore verdicts() {
    return voterRole.require().verdicts();
  }

  @Override
  public EntityStore entities() {
    return voterRole.require().entities();
  }

  @Override
  public Webhook webhook() {
    return voterRole.require().webhook();
  }

  @Override
  public Eraser eraser() {
    return voterRole.require().eraser();
  }

  @Override
  public VoterBackup backUpVoters() throws InterruptedException {
    return voterRole.require().backUp();
  }

  @Override
  public VoterRestore restoreVoters() {
    return voterRole.require().restore();
  }

  private <Q, A> A forward(Call<Q, A> call, Function<ForwardedCalls.@Nullable Ticket, Q> question)
      throws InterruptedException {
    A answer =
        Retry.untilLed(
            context.timing(),
            () -> forwarded.forward(ticket -> voters.askEachOnce(call, question.apply(ticket))));
    copy.checkUnlessJustDone();
    return answer;
  }

  private <Q, A> A ask(Call<Q, A> call, Q question) throws InterruptedException {
    A answer = voters.ask(call, question);
    copy.checkUnlessJustDone();
    return answer;
  }
}
