package nearjoin.server.node.voter;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import nearjoin.cluster.backup.VoterBackup;
import nearjoin.cluster.backup.VoterRestore;
import nearjoin.cluster.coordinator.Coordinator;
import nearjoin.cluster.coordinator.Joins;
import nearjoin.cluster.coordinator.MedianClock;
import nearjoin.cluster.coordinator.Progress;
import nearjoin.cluster.coordinator.VoterContext;
import nearjoin.cluster.entities.EntityKeeper;
import nearjoin.cluster.entities.EntityPublisher;
import nearjoin.cluster.entities.EntityStore;
import nearjoin.cluster.erasure.Eraser;
import nearjoin.cluster.log.InterimReport;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.RunStateMachine;
import nearjoin.cluster.resultstore.ResultRepairer;
import nearjoin.cluster.resultstore.ResultStore;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.cluster.webhook.WebhookSender;
import nearjoin.cluster.witness.Inquiry;
import nearjoin.cluster.witness.WitnessWatch;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.ClusterId;
import nearjoin.results.query.Result;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.context.NodeCalls.Overview;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.Membership;
import nearjoin.server.node.membership.RosterDelivery;
import nearjoin.server.node.membership.VoterReplacement;
import nearjoin.verdicts.DistinctVerdicts;
import nearjoin.verdicts.NoteEraser;
import nearjoin.verdicts.VerdictKeeper;
import nearjoin.verdicts.store.VerdictStore;

/** The parts that only a voter has. */
public final class Voter implements AutoCloseable {
  private final VoterContext context;
  private final ResultStore results;
  private final ResultRepairer repairer;
  private final VerdictStore verdicts;
  private final VerdictKeeper verdictKeeper;
  private final EntityStore entities;
  private final EntityKeeper entityKeeper;
  private final ClusterId cluster;
  private final VoterRestore restore;
  private final Coordinator coordinator;
  private final Eraser eraser;
  private final RosterDelivery delivery;
  private final WebhookSender webhookSender;
  private final WitnessWatch witnesses;
  private final Membership membership;
  private final LatestRunCheck latestRunCheck;
  private final VoterReplacement replacement;

  Voter(NodeContext parts, VoterContext context, Joins joins) {
    this.context = context;
    StoreContext stores = new StoreContext(context.transport(), context.log(), context.timing());
    results = new ResultStore(stores, parts.disk(), parts.resultsFolder());
    Path verdictsFolder = parts.verdictsFolder();
    verdicts = new VerdictStore(stores, parts.disk(), verdictsFolder);
    entities = new EntityStore(stores, results, parts.disk(), parts.entitiesFolder());
    // The parts above read the disk and may throw. Those below start threads, which need closing.
    repairer = new ResultRepairer(stores, results);
    verdictKeeper = new VerdictKeeper(verdicts, results);
    entityKeeper = new EntityKeeper(entities);
    cluster = parts.cluster();
    restore =
        new VoterRestore(
            cluster,
            parts.founders().stream().map(Member::office).toList(),
            stores,
            results,
            verdicts,
            entities);
    coordinator =
        new Coordinator(
            context,
            results,
            new EntityPublisher(entities, DistinctVerdicts.of(verdicts, results)),
            joins);
    eraser =
        new Eraser(
            stores,
            results,
            new NoteEraser(verdicts),
            entities,
            coordinator,
            parts.clock(),
            parts.foldersWithOldFiles());
    delivery = new RosterDelivery(context);
    webhookSender = new WebhookSender(context.self(), log(), context.timing(), context.clock());
    witnesses = new WitnessWatch(context.transport(), context.timing(), context.log());
    membership = new Membership(context, delivery);
    latestRunCheck = new LatestRunCheck(context);
    replacement = new VoterReplacement(context, delivery);
    NodeCalls.OVERVIEW.serve(context.transport(), (_, _) -> overview());
  }

  public RunLog log() {
    return context.log();
  }

  /** See {@link MedianClock#agreedMillis}. */
  public long agreedMillis() throws InterruptedException {
    return MedianClock.agreedMillis(context);
  }

  public VerdictStore verdicts() {
    return verdicts;
  }

  public EntityStore entities() {
    return entities;
  }

  public VoterBackup backUp() throws InterruptedException {
    Set<String> offices = log().readConfirmed(LogState::witnessedNodes);
    return new VoterBackup(
        cluster,
        log(),
        results,
        verdicts,
        entities,
        Inquiry.positionsOf(offices, context.transport(), context.timing(), log()));
  }

  public VoterRestore restore() {
    return restore;
  }

  public Eraser eraser() {
    return eraser;
  }

  public Webhook webhook() {
    return new Webhook(context);
  }

  public Membership membership() {
    return membership;
  }

  LatestRunCheck latestRunCheck() {
    return latestRunCheck;
  }

  RosterDelivery delivery() {
    return delivery;
  }

  public VoterReplacement replacement() {
    return replacement;
  }

  /** Why this voter has not caught up, if it has not. */
  Optional<String> obstacle() {
    return log()
        .obstacle()
        .or(() -> log().read(LogState::whyAwaitingRestore))
        .or(repairer::obstacle)
        .or(verdictKeeper::obstacle)
        .or(entityKeeper::obstacle);
  }

  /** What the voters wait for, or refuse, although this one has caught up. */
  public Optional<String> problem() {
    return log()
        .read(LogState::whyNoLatestRun)
        .or(
            () ->
                log().read(state -> state.members().unheardJoins(state.roster())).stream()
                    .findFirst()
                    .map(Membership::whyUnheard));
  }

  public Overview overview() {
    Progress progress = coordinator.progress().orElse(null);
    boolean leads = log().leads();
    boolean caughtUp =
        obstacle().isEmpty()
            && repairer.isCurrent()
            && verdictKeeper.isCurrent()
            && entityKeeper.isCurrent();
    Long lostRun = results.lostLatestRun().orElse(null);
    String webhookProblem = leads ? webhookSender.problem().orElse(null) : null;
    return log()
        .read(
            state ->
                new Overview(
                    leads,
                    log().applied(),
                    state.runs().latestComplete().map(RunReport::brief).orElse(null),
                    state.runs().newest(1).stream().map(RunReport::brief).findFirst().orElse(null),
                    progress,
                    progress == null || progress.owners().isEmpty()
                        ? state.runs().joinState().owners()
                        : progress.owners(),
                    state.members().notTold(),
                    caughtUp,
                    lostRun,
                    webhookProblem));
  }

  public PinnedResult openResult(OptionalLong run) throws InterruptedException {
    Function<LogState, RunReport> reader = state -> readable(state, run);
    RunReport report = run.isEmpty() ? latestRunCheck().read(reader) : log().readConfirmed(reader);
    boolean renumbered =
        log().read(state -> state.runs().formerDigests(report.run())).stream()
            .anyMatch(former -> !former.equals(report.facts().digest()));
    return new PinnedResult(
        report,
        results
            .result(report.facts().digest())
            .orElseThrow(
                () ->
                    new NearjoinException(
                        ErrorCode.DAMAGED,
                        "No voter has an intact copy of run %d. The next run starts from nothing."
                            .formatted(report.run()))),
        renumbered);
  }

  public PinnedInterim openInterim() throws InterruptedException {
    InterimReport interim =
        log()
            .readConfirmed(state -> state.requireRestored().runs().interim())
            .orElseThrow(
                () -> notFound("There is no interim result: no run is waiting for an office."));
    Result result =
        results
            .result(interim.facts().digest())
            .orElseThrow(
                () ->
                    notFound(
                        "The interim result was lost with its leader. The next run makes another."));
    return log()
        .read(
            state ->
                new PinnedInterim(
                    interim.facts(),
                    interim.report(),
                    result,
                    state.nightBefore(interim),
                    state.lossesIn(interim.report()),
                    state
                        .runs()
                        .latestComplete()
                        .map(it -> interim.report().settings().rulesUnscoredBy(it.settings()))
                        .orElse(List.of())));
  }

  @Override
  public void close() {
    webhookSender.close();
    witnesses.close();
    delivery.close();
    eraser.close();
    coordinator.close();
    entityKeeper.close();
    verdictKeeper.close();
    repairer.close();
    log().close();
  }

  private static RunReport readable(LogState state, OptionalLong run) {
    RunStateMachine runs = state.requireRestored().runs();
    if (run.isEmpty()) {
      return runs.latestComplete().orElseThrow(() -> notFound("No run is complete yet."));
    }
    RunReport report = runs.report(run.getAsLong());
    if (report.state() != RunReport.State.COMPLETE) {
      throw notFound("Run " + report.run() + " is not complete, so it has no result.");
    } else if (!runs.kept().contains(report)) {
      throw notFound("The result of run " + report.run() + " is no longer kept.");
    }
    return report;
  }

  private static NearjoinException notFound(String message) {
    return new NearjoinException(ErrorCode.NOT_FOUND, message);
  }
}
