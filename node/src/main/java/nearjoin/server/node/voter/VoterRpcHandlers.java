package nearjoin.server.node.voter;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import nearjoin.cluster.coordinator.MedianClock;
import nearjoin.cluster.coordinator.VoterContext;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.CopyVersions;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.ForwardedCalls;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.OfficeList;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Retry;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.Settings;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Transport;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.context.NodeCalls.CheckIn;
import nearjoin.server.node.context.NodeCalls.Reports;
import nearjoin.server.node.context.NodeCalls.Start;
import nearjoin.server.node.context.NodeCalls.Watch;
import nearjoin.server.node.context.RunView;
import nearjoin.server.node.membership.BranchReport;
import nearjoin.server.node.membership.FormerRosters;
import nearjoin.server.node.membership.KnownLosses;
import nearjoin.server.node.membership.KnownRoster;
import nearjoin.server.node.membership.LogWitness;
import nearjoin.server.node.membership.Membership;
import nearjoin.server.node.membership.Strays;
import nearjoin.server.node.membership.TrailReport;
import org.jspecify.annotations.Nullable;

/** A voter's answers to the members, itself included. An outsider may only check in. */
record VoterRpcHandlers(
    VoterContext context, Strays strays, LatestRunCheck latestRun, LostUpgrade lostUpgrade) {
  private static final int MAX_KEY_CHARACTERS = 256;
  private static final Duration LONGEST_WATCH = Duration.ofMinutes(1);

  VoterRpcHandlers(VoterContext context, Strays strays, LatestRunCheck latestRun) {
    this(context, strays, latestRun, new LostUpgrade(context.log()));
  }

  void serve(Transport offices, Transport anyone) {
    Call.Answerer<NodeCalls.Hello, CheckIn> briefly =
        Retry.leftToCaller(context.timing(), this::checkIn);
    NodeCalls.CHECK_IN.serve(
        anyone,
        (office, hello) ->
            hello.forClient() ? briefly.answer(office, hello) : checkIn(office, hello));
    FormerRosters.serve(context, anyone);
    LogWitness.serve(context, offices);
    KnownLosses.serve(context.log(), offices);
    BranchReport.serve(context.log(), offices);
    TrailReport.serve(context.log(), offices);
    new PositionRegister(context).serve(offices);
    serveForClients(
        NodeCalls.START,
        offices,
        (asker, start) -> forClient(asker, start.ticket(), () -> start(start)));
    serveForClients(NodeCalls.WATCH, offices, (_, watch) -> watch(watch));
    serveForClients(NodeCalls.CANCEL, offices, (_, run) -> cancel(run));
    serveForClients(
        NodeCalls.CANCEL_FOR_CLIENT,
        offices,
        (asker, asked) -> forClient(asker, asked.ticket(), () -> cancel(asked.run())));
    serveForClients(NodeCalls.RUNS, offices, (_, limit) -> newest(limit));
    serveForClients(RunPages.CALL, offices, (_, wanted) -> RunPages.answer(context.log(), wanted));
    serveForClients(
        NodeCalls.SETTINGS,
        offices,
        (_, _) -> context.log().readConfirmed(state -> state.requireRestored().settings()));
    serveForClients(
        NodeCalls.LATEST,
        offices,
        (_, _) ->
            latestRun.read(state -> new Reports(state.runs().latestComplete().stream().toList())));
  }

  private <Q, A> void serveForClients(
      Call<Q, A> call, Transport offices, Call.Answerer<Q, A> answerer) {
    call.serve(offices, Retry.leftToCaller(context.timing(), answerer));
  }

  /** Has the calls that offices make for their clients say why this voter does not serve. */
  static void refuse(Transport offices, String why) {
    for (Call<?, ?> call :
        List.of(NodeCalls.START, NodeCalls.LATEST, NodeCalls.SETTINGS, RunPages.CALL)) {
      offices.serve(
          call.route(),
          (_, _) -> {
            throw new NearjoinException(ErrorCode.NOT_READY, why);
          });
    }
  }

  private CheckIn checkIn(String office, NodeCalls.Hello hello) throws InterruptedException {
    hello.release().requireSupported(office);
    // Confirmed, for a copy that lags, as at a founding, may not know the office yet.
    boolean wasMember = context.log().readCommitted(state -> state.roster().hasMember(office));
    if (wasMember
        && !context
            .log()
            .read(state -> state.members().release(office))
            .equals(Optional.of(hello.release()))) {
      if (context.log().read(state -> showsEarlierLog(office, hello, state))) {
        context.log().submit(new Entry.NoteEarlierWrites(office, context.clock().millis()));
      }
      context.log().submit(new Entry.NoteRelease(office, hello.release()));
    }
    if (wasMember && hello.upgradeLost()) {
      lostUpgrade.repeat();
    }
    if (!hello.forClient()
        && context.log().read(it -> it.members().unheardJoins(it.roster())).contains(office)) {
      throw new NearjoinException(ErrorCode.NOT_READY, Membership.whyUnheard(office));
    }
    CheckIn answer =
        context
            .log()
            .read(
                state ->
                    new CheckIn(
                        state.roster().hasMember(office) && !isOutdated(hello, state),
                        state.histories().logged(office).orElse(null),
                        state.histories().displaced(office).orElse(null),
                        KnownRoster.confirmedNews(state.roster(), context.rosters(), office, hello),
                        CopyVersions.credentialsOf(state, office),
                        state.lastRestore().orElse(null),
                        state.histories().branches(office).newest(),
                        state.roster().clusterVersion() < Release.THIRD_VERSION
                            ? null
                            : state.panelsOf(office)));
    if (answer.member() && !wasMember) {
      // It has joined just now, and must not write before the steps above.
      return checkIn(office, hello);
    }
    if (context.log().read(state -> state.roster().hasMember(office) && isOutdated(hello, state))) {
      strays.note(office, hello.release().whyOutdated(office));
    } else if (!answer.member() && answer.leavesUnread(hello.written())) {
      strays.note(
          office,
          "%s is not a member, but has acknowledged writes that no run will read. Give 'nearjoin office join' its addresses, or stop its node."
              .formatted(office));
    }
    return answer;
  }

  /** A new cluster's founders take no write before their first check-in. */
  private static boolean showsEarlierLog(String office, NodeCalls.Hello hello, LogState state) {
    return state.roster().lineage().offices() == OfficeList.PRESUMED
        && state.runs().latestComplete().isEmpty()
        && state.members().release(office).isEmpty()
        && !state.roster().lineage().memberships().containsKey(office)
        && Objects.requireNonNullElse(hello.written(), 0L) > 0;
  }

  /**
   * Such a node has gone back to before an upgrade, and would ask the wrong witnesses, or none. It
   * is told that it is no member, since it would take a refusal for being cut off, and write on.
   */
  private static boolean isOutdated(NodeCalls.Hello hello, LogState state) {
    return hello.release().version() < state.roster().clusterVersion();
  }

  /** The call is checked against this voter's copy of the log, so that is confirmed first. */
  private RunReport forClient(
      String asker, ForwardedCalls.@Nullable Ticket ticket, Retry.Request<RunReport> change)
      throws InterruptedException {
    context.log().submit(new Entry.Barrier());
    return ForwardedCalls.serve(context.transport(), context.timing(), asker, ticket, change);
  }

  private RunReport start(Start start) throws InterruptedException {
    Duration deadline =
        start.deadlineMillis() == null
            ? Duration.ofSeconds(context.log().read(LogState::settings).deadlineSeconds())
            : Duration.ofMillis(start.deadlineMillis());
    if (!deadline.isPositive() || deadline.compareTo(Settings.LONGEST_DEADLINE) > 0) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "A deadline is above 0 and at most " + Settings.LONGEST_DEADLINE.toDays() + " days.");
    } else if (start.key().length() > MAX_KEY_CHARACTERS) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT, "A run's key has at most " + MAX_KEY_CHARACTERS + " characters.");
    }
    Function<LogState, Optional<RunReport>> named = state -> state.runs().requestedAs(start.key());
    // A key gives its run again whatever the attempt's number.
    if (context.log().read(named).isEmpty()) {
      long now = MedianClock.agreedMillis(context);
      context.log().submit(new Entry.RequestRun(start.key(), now, now + deadline.toMillis()));
    }
    return context.log().read(named).orElseThrow();
  }

  /** Confirmed once, since an erasure changes even a finished run. The wait then costs no bytes. */
  private RunView watch(Watch watch) throws InterruptedException {
    long waitMillis = Math.min(watch.waitMillis(), LONGEST_WATCH.toMillis());
    long end = System.nanoTime() + Duration.ofMillis(waitMillis).toNanos();
    Function<LogState, RunReport> reader =
        state -> state.requireRestored().runs().report(watch.run());
    RunReport report = context.log().readConfirmed(reader);
    while (!report.finished() && end - System.nanoTime() > 0) {
      Thread.sleep(context.timing().pause().dividedBy(5));
      report = context.log().read(reader);
      if (report.state() == RunReport.State.COMPLETE) {
        // The witnesses may not hold its publication yet.
        report = context.log().readConfirmed(reader);
      }
    }
    return report.finished() ? new RunView(report, null) : withProgress(report);
  }

  /** A voter that is cut off fails here, rather than show a run as under way for ever. */
  private RunView withProgress(RunReport report) throws InterruptedException {
    NodeCalls.Overview overview =
        Retry.untilLed(
            context.timing(),
            () ->
                NodeCalls.OVERVIEW.ask(
                    context.transport(),
                    context.log().requireLeader(),
                    NOTHING,
                    context.timing().briefPatience()));
    return new RunView(report.brief(), overview.progress());
  }

  private RunReport cancel(long run) throws InterruptedException {
    context
        .log()
        .submit(new Entry.Fail(run, "An operator cancelled the run.", context.clock().millis()));
    return context.log().read(state -> state.runs().report(run));
  }

  private Reports newest(int limit) throws InterruptedException {
    List<RunReport> reports =
        context
            .log()
            .readConfirmed(state -> state.requireRestored().runs().newest(Math.max(0, limit)));
    return new Reports(reports.stream().map(RunReport::brief).toList());
  }
}
