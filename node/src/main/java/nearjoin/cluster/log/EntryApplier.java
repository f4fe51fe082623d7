package nearjoin.cluster.log;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.BootstrapConfig;
import nearjoin.records.store.Branch;

/**
 * What each entry does to a {@link LogState}. Voters replay old entries from different snapshots,
 * so the tests of the cluster version must stay, here and in all that this calls.
 */
final class EntryApplier {
  private final LogState state;
  private final RosterEntries rosterEntries;
  private final VerdictEntries verdictEntries;

  EntryApplier(LogState state) {
    this.state = state;
    rosterEntries = new RosterEntries(state);
    verdictEntries = new VerdictEntries(state);
  }

  void apply(Entry entry) {
    Roster before =
        !state.founded() && entry instanceof Entry.FoundCluster it
            ? rosterBefore(it)
            : state.roster();
    applyAlone(entry);
    state.erasureDebts().resume(state.roster());
    if (before.clusterVersion() < Release.THIRD_VERSION
        && state.roster().clusterVersion() >= Release.FOURTH_VERSION) {
      state.runs().scheduledSinceLatest().forEach(state.nights()::takeOver);
    }
    state
        .webhook()
        .ifPresent(outbox -> outbox.noteRuns(state.runs(), state.foundingId().orElse(0)));
    if (state.roster().clusterVersion() >= Release.THIRD_VERSION) {
      rosterEntries.chooseWitnesses(before);
      if (state.roster().version() != before.version()) {
        // An office is sent the roster with its cutoff. A hub has none, and must reach all offices.
        state.members().mustLearn(state.roster().hubs(), state.roster().version());
      }
    }
  }

  /** Offices may have written under a roster that has outlived its log, but not under the first. */
  private static Roster rosterBefore(Entry.FoundCluster founding) {
    return founding.kind() == FoundingKind.FIRST
        ? founding.roster().withWitnesses(founding.settings().witnesses())
        : founding.roster();
  }

  private void applyAlone(Entry entry) {
    state.reconciliation().requireAllowed(entry);
    switch (entry) {
      case Entry.Barrier _ -> {}
      case Entry.Reconcile reconcile -> state.reconciliation().begin(reconcile);
      case Entry.Adopt part ->
          state.reconciliation().add(part).ifPresent(whole -> state.adopt(whole, part));
      case Entry.ForClient asked -> {
        state.calls().requireTimely(asked);
        var _ = state.credentials().requireHolder(asked.origin());
        applyAlone(asked.change());
        state.calls().count(asked.change());
      }
      case Entry.NoteRetry retry -> state.calls().note(retry);
      case Entry.ClaimErasure claim -> state.erasureKeys().claim(claim);
      case Entry.BoundErasure bound -> state.erasureKeys().bind(bound);
      case Entry.Found found -> state.found(found);
      case Entry.FoundCluster founding -> state.found(founding);
      case Entry.NameFounding(long id) -> state.nameFounding(id);
      case Entry.ChangeSettings change -> changeSettings(change);
      case Entry.PutMember(Member member, long at) ->
          rosterEntries.put(member.withVoter(state.roster().hasVoter(member.office())), at);
      case Entry.SetVoter(String office, boolean voter) -> rosterEntries.setVoter(office, voter);
      case Entry.Retire(String office, long at) -> rosterEntries.retire(office, at);
      case Entry.Revoke(String serial) -> rosterEntries.announce(state.roster().revoking(serial));
      case Entry.NoteRelease(String office, Release release) ->
          rosterEntries.noteRelease(office, release);
      case Entry.RosterDelivered(Set<String> offices, long version) ->
          state.members().told(offices, version, state.roster());
      case Entry.RenumberRoster start -> {
        rosterEntries.announce(state.roster().skipping(start.step()));
        state.doubtStart(false);
        if (start.afterLoss()) {
          state.noteLostEntries(start.atMillis());
        }
      }
      case Entry.NoteRestarts(int step) -> noteRestarts(step);
      case Entry.ConfirmOffices(Set<String> offices) -> rosterEntries.confirm(offices);
      case Entry.NoteEarlierWrites noted -> {
        state.noteEarlierLog();
        state
            .roster()
            .whyDisputed()
            .ifPresent(why -> state.runs().failRunning(why, noted.atMillis()));
      }
      case Entry.AnnounceRun(long run) -> state.rosterEpochs().noteAnnounced(run);
      case Entry.NoteSeenRun seen -> {
        if (state.runDoubt().filter(it -> it.epoch() == seen.doubt()).isPresent()) {
          noteSeenRun(seen.run(), seen.fromEnough(), seen.atMillis());
        }
      }
      case Entry.AcceptLostRuns _ -> state.acceptLostRuns();
      case Entry.NameLogWitnesses(List<String> panel) -> state.ownHistory().name(panel);
      case Entry.NoteHeld held -> state.ownHistory().noteHeld(held.mark());
      case Entry.ConfirmHistory(long epoch) -> state.ownHistory().endDoubt(epoch);
      case Entry.NoteLostEntries lost -> {
        if (state.ownHistory().noteLost(lost.mark(), lost.atMillis())) {
          state.noteLostEntries(lost.atMillis());
        }
      }
      case Entry.AcceptLostEntries accepted -> {
        state.ownHistory().accept(accepted.present(), accepted.atMillis());
        state.changeRunDoubt(RunDoubt::accepting);
      }
      case Entry.RecallRoster recall -> new RosterRecall(state).apply(recall);
      case Entry.AddCredential added -> state.credentials().add(added);
      case Entry.ChangeCredential changed -> state.credentials().change(changed, state.roster());
      case Entry.RenewCredential renewed -> rosterEntries.renewCredential(renewed);
      case Entry.RevokeCredential(String name) -> rosterEntries.revokeCredential(name);
      case Entry.CredentialsDelivered told -> state.credentials().debts().settle(told.offices());
      case Entry.AcceptLoss accept -> acceptLoss(accept);
      case Entry.NoteBranches told ->
          state.histories().noteBranches(told.office(), told.branches());
      case Entry.BeginErasure begin -> beginErasure(begin);
      case Entry.ReplaceResults replace -> state.runs().replaceResults(replace);
      case Entry.EndErasure end -> state.openErasures().end(end);
      case Entry.SetWebhook set -> {
        state.requireRestored();
        WebhookOutbox outbox = state.webhook().orElseGet(WebhookOutbox::new);
        state.replaceWebhook(outbox);
        outbox.set(set);
      }
      case Entry.RemoveWebhook _ -> {
        state.requireRestored();
        state.replaceWebhook(null);
      }
      case Entry.WebhookDelivered told -> state.webhook().ifPresent(it -> it.delivered(told));
      case Entry.WebhookGone gone -> state.webhook().ifPresent(it -> it.gone(gone));
      case Entry.NoteTrail noted -> state.trailIds().note(noted, state.roster());
      case Entry.OweErasure(ErasureDebts.Debt debt) ->
          state.erasureDebts().add(debt, state.roster());
      case Entry.SettleErasures answers -> state.erasureDebts().settle(answers);
      case Entry.AppendVerdicts append -> verdictEntries.append(append);
      case Entry.Restore part -> state.restore(part);
      case Entry.FlushVerdicts flush -> verdictEntries.flush(flush);
      case Entry.CarriedVerdicts carried -> state.verdictLog().carried(carried);
      case Entry.PutVerdict put -> state.verdictTable().put(put.key(), put.verdict());
      case Entry.PutLink put -> state.replaceEntityLog(state.entityLogWith(put));
      case Entry.ReplaceEntities replace -> replaceEntities(replace);
      case Entry.RequestRun request -> request(request);
      case Entry.RequestNight(long start, Entry.RequestRun request) -> {
        request(request);
        state.runs().markScheduled(request.key());
        state.coverUntil(start);
      }
      case Entry.BeginNight(Entry.RequestNight scheduled) -> beginNight(scheduled);
      case Entry.Begin begin ->
          state.runs().begin(begin, new TreeSet<>(state.roster().offices()), state.settings());
      case Entry.LogCutoffs cutoffs -> logCutoffs(cutoffs);
      case Entry.ReportPositions reported -> reportPositions(reported);
      case Entry.KeepWitnessed kept -> state.addWitnessed(kept.positions());
      case Entry.ReleaseWitnesses(String office, long rosterVersion) -> {
        if (rosterVersion == state.roster().version()) {
          state.witnessNotes().release(office);
        }
      }
      case Entry.SuspendWitnesses(Set<String> hubs) ->
          rosterEntries.announce(state.roster().suspending(hubs));
      case Entry.Decide decide -> state.runs().decide(decide);
      case Entry.Keep keep -> state.runs().keep(keep);
      case Entry.OfferInterim offer -> state.runs().offerInterim(offer);
      case Entry.SaveFile file -> state.runs().saveFile(file);
      case Entry.Publish publish -> publish(publish);
      case Entry.SkipNumbers(long upTo, Entry.Fail failure) -> {
        apply(failure);
        state.runs().failRunning(failure.reason(), failure.atMillis());
        state.runs().skipNumbers(upTo);
        if (state.roster().whyDisputed().isEmpty()) {
          // Otherwise the run has failed over its offices, and has asked none.
          noteSeenRun(upTo, false, failure.atMillis());
        }
        state.doubtRoles();
      }
      case Entry.Fail(long run, String reason, long at) -> state.runs().fail(run, reason, at);
    }
  }

  private void changeSettings(Entry.ChangeSettings change) {
    state.requireRestored();
    requireSettingsAsRead(change);
    if (!state.roster().hubs().isEmpty()) {
      change.settings().protocol().requireHubsAllowed();
    }
    if (!Objects.equals(change.settings().witnesses(), state.storedSettings().witnesses())) {
      BootstrapConfig.checkWitnesses(
          change.settings().witnesses(), state.roster().members().size());
    }
    state.replaceSettings(change.settings(), change.atMillis());
  }

  private void requireSettingsAsRead(Entry.ChangeSettings change) {
    if (change.before() != null
        && !state.storedSettings().equals(change.before().inRevision(0))
        && !state.storedSettings().equals(change.settings().inRevision(0))) {
      throw new NearjoinException(ErrorCode.SUPERSEDED, "The settings have changed meanwhile.");
    }
  }

  private void request(Entry.RequestRun request) {
    state.requireRestored();
    state.runs().request(request, state.settings().match());
    if (state.roster().clusterVersion() >= Release.SECOND_VERSION) {
      state.ruleTimeline().remember(state.runs(), state.roster().clusterVersion());
    }
  }

  private void beginNight(Entry.RequestNight scheduled) {
    String key = scheduled.request().key();
    // An entry whose append timed out may still commit, and the leader's repeat has another key.
    boolean covered =
        state.roster().clusterVersion() >= Release.FOURTH_VERSION
            && scheduled.startMillis() <= state.coveredUntilMillis();
    if (!covered && state.runs().requestedAs(key).isEmpty()) {
      apply(scheduled);
      state
          .nights()
          .begin(state.runs().requestedAs(key).orElseThrow().run(), scheduled.startMillis());
    }
  }

  private void logCutoffs(Entry.LogCutoffs entry) {
    state
        .runs()
        .logCutoffs(entry)
        .forEach(
            (office, cutoff) ->
                state.noteCutoff(
                    office, cutoff, entry.branches().getOrDefault(office, Branch.NONE)));
  }

  private void noteRestarts(int step) {
    boolean wasInDoubt = state.whyNoLatestRun().isPresent();
    rosterEntries.announce(state.roster().skipping(step));
    state.doubtStart(false);
    if (!wasInDoubt) {
      state.changeRunDoubt(RunDoubt::onlyAsking);
    }
  }

  private void noteSeenRun(long run, boolean fromEnough, long atMillis) {
    boolean isNews = state.runDoubt().filter(it -> it.showsNewLoss(run)).isPresent();
    state.changeRunDoubt(it -> it.hearing(run, fromEnough));
    if (isNews) {
      state.noteLostEntries(atMillis);
    }
  }

  private void reportPositions(Entry.ReportPositions reported) {
    boolean checked = state.roster().clusterVersion() >= Release.SECOND_VERSION;
    OfficeHistories histories = state.histories();
    (checked ? reported.following(state) : reported.positions())
        .forEach(
            (office, reached) ->
                histories.advance(
                    office, reached, reported.branches().getOrDefault(office, Branch.NONE)));
  }

  private void acceptLoss(Entry.AcceptLoss entry) {
    AcceptedLoss loss = entry.loss();
    if (state.histories().acceptLoss(entry)) {
      String why = "A loss at " + loss.office() + " was accepted after its cutoff.";
      state.runs().failIfCutOff(loss.office(), why, loss.acceptedAtMillis());
    }
  }

  private void beginErasure(Entry.BeginErasure begin) {
    long latestRun = state.runs().latestCompleteNumber();
    state.openErasures().begin(begin, latestRun, state.roster().clusterVersion());
    state.runs().failForErasure(begin.atMillis());
  }

  private void publish(Entry.Publish publish) {
    Optional<EntityLog.Publication> entities = Optional.ofNullable(publish.entities());
    entities.ifPresent(state.entityLog()::requireBaseOf);
    state
        .runs()
        .publish(publish, state.storedSettings().keepRuns(), state.roster().clusterVersion());
    entities.ifPresent(
        it -> state.replaceEntityLog(state.entityLog().with(it, state.runs().kept())));
    state.nights().noteComplete(state.runs().latestComplete().orElseThrow().run());
  }

  private void replaceEntities(Entry.ReplaceEntities replace) {
    state.replaceEntityLog(state.entityLog().with(replace));
    if (replace.erased() != null) {
      state.runs().failForErasure(replace.atMillis());
    }
  }
}
