package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.BootstrapConfig;
import nearjoin.config.access.HashedCredential;
import nearjoin.records.store.Branch;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.Position;
import org.jspecify.annotations.Nullable;

/** What the entries so far add up to. Not thread-safe: see {@link RunLog#read}. */
public final class LogState {
  @JsonProperty("roster")
  private Roster roster = Roster.UNFOUNDED;

  @JsonProperty("members")
  private final MemberNotes members = new MemberNotes();

  /** Always in the tokeniser's revision 0, since the cluster version says which one holds. */
  @JsonProperty("settings")
  private Settings settings = Settings.DEFAULT.inRevision(0);

  @JsonProperty("coveredUntilMillis")
  private long coveredUntilMillis;

  @JsonUnwrapped private final Nights nights = new Nights();

  @JsonProperty("runs")
  private final RunStateMachine runs = new RunStateMachine();

  @JsonProperty("restoration")
  private final Restoration restoration = new Restoration();

  @JsonProperty("verdictLog")
  private final VerdictLog verdictLog = new VerdictLog();

  @JsonProperty("verdicts")
  private final VerdictTable verdicts = new VerdictTable();

  @JsonProperty("ruleTimeline")
  private final RuleTimeline ruleTimeline = new RuleTimeline();

  @JsonProperty("credentials")
  private final CredentialTable credentials = new CredentialTable();

  @JsonProperty("losses")
  private final List<AcceptedLoss> losses = new ArrayList<>();

  /** Those that have not ended, as {@code office/id}, each with the last run complete before it. */
  @JsonProperty("openErasures")
  private final SortedMap<String, Long> openErasures = new TreeMap<>();

  /** Since cluster version 2. For each of those, the claimants of the tries that keep it open. */
  @JsonProperty("openTries")
  private final SortedMap<String, SortedSet<Long>> openTries = new TreeMap<>();

  /** Kept for retired offices too, so that none can return under its name with other records. */
  @JsonProperty("positions")
  private final DigestedMap<BranchPosition> positions = new DigestedMap<>();

  @JsonProperty("displacedPositions")
  private final SortedMap<String, BranchPosition> displacedPositions = new TreeMap<>();

  @JsonProperty("branches")
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private final DigestedMap<KnownBranches> branches = new DigestedMap<>();

  /** The Raft library's own entry that last named the voters. A snapshot must carry it. */
  @JsonProperty("votersEntry")
  private byte @Nullable [] votersEntry;

  /** The term and index of the last entry of each epoch that has ended. */
  @JsonProperty("epochEnds")
  private final SortedMap<Long, Long> epochEnds = new TreeMap<>();

  /** Those of the terms above that only a restart of all voters ended. */
  @JsonProperty("endedAtRestart")
  private final SortedSet<Long> endedAtRestart = new TreeSet<>();

  @JsonProperty("reconciliation")
  private final Reconciliation reconciliation = new Reconciliation();

  @JsonProperty("displacedVerdicts")
  private DisplacedVerdicts displacedVerdicts = new DisplacedVerdicts();

  @JsonProperty("calls")
  private final CallTable calls = new CallTable();

  @JsonProperty("erasureKeys")
  private final ErasureKeys erasureKeys = new ErasureKeys();

  @JsonProperty("webhook")
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private @Nullable WebhookOutbox webhook;

  @JsonProperty("foundingId")
  private @Nullable Long foundingId;

  /** Null, and so in no snapshot, except from a founding for a restore until that has ended. */
  @JsonProperty("awaitsRestore")
  private @Nullable Boolean awaitsRestore;

  @JsonUnwrapped private final ErasureDebts erasureDebts = new ErasureDebts();

  @JsonUnwrapped private final TrailIds trailIds = new TrailIds();

  /** Null, and so in no snapshot, before cluster version 3. */
  @JsonProperty("witnessNotes")
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private @Nullable WitnessNotes witnessNotes;

  /** Null, and so in no snapshot, until an entry of cluster version 3 has changed it. */
  @JsonProperty("entityLog")
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private @Nullable EntityLog entityLog;

  public boolean founded() {
    return roster.version() >= 0;
  }

  /**
   * Tells this founding from every other, also from the one whose backup it has restored. A log
   * from before cluster version 3 has none until a moment after it has reached that version.
   */
  public OptionalLong foundingId() {
    return foundingId == null ? OptionalLong.empty() : OptionalLong.of(foundingId);
  }

  /** Present while the voters have been founded for a backup that they do not hold yet. */
  public Optional<String> whyAwaitingRestore() {
    return Optional.ofNullable(awaitsRestore)
        .map(
            _ ->
                "A restore of the voters has not ended. Repeat `nearjoin voter restore`, or give it up with `nearjoin voter found --anew`.");
  }

  /** Throws rather than deny or change what a backup is about to bring back. */
  public LogState requireRestored() {
    Optional<String> why = whyAwaitingRestore();
    if (why.isPresent()) {
      throw new NearjoinException(ErrorCode.NOT_READY, why.get());
    }
    return this;
  }

  public Roster roster() {
    return roster;
  }

  public MemberNotes members() {
    return members;
  }

  public Settings settings() {
    return settings.inRevision(roster.clusterVersion() >= Release.THIRD_VERSION ? 1 : 0);
  }

  /** Nightly starts up to this time need no run. */
  public long coveredUntilMillis() {
    return coveredUntilMillis;
  }

  public RunStateMachine runs() {
    return runs;
  }

  public Nights nights() {
    return nights;
  }

  /** Whether the night in which this run was asked for has its result already. */
  public boolean isRerun(RunReport run) {
    boolean awaited =
        roster.clusterVersion() < Release.THIRD_VERSION
            ? runs.followsScheduled(run.run())
            : nights.await(run.run());
    return settings.nightly() != null && runs.latestComplete().isPresent() && !awaited;
  }

  /**
   * The run against which an interim result's pairs are new, or 0. It is the night before, unless
   * that was published only after the result was built.
   */
  public long nightBefore(InterimReport interim) {
    RunReport run = interim.report();
    return Math.min(run.base(), runs.nightBefore(isRerun(run)).map(RunReport::run).orElse(0L));
  }

  public EntityLog entityLog() {
    return Objects.requireNonNullElse(entityLog, EntityLog.EMPTY);
  }

  public VerdictLog verdictLog() {
    return verdictLog;
  }

  /** Those of earlier releases that are not yet imported. */
  public SortedMap<String, String> verdicts() {
    return verdicts.view();
  }

  /** Oldest first. */
  public List<RuleTimeline.Period> rulePeriods() {
    return ruleTimeline.periods(runs);
  }

  public Reconciliation reconciliation() {
    return reconciliation;
  }

  public DisplacedVerdicts displacedVerdicts() {
    return displacedVerdicts;
  }

  /** For a state from the leader's snapshot, which takes the place of this voter's own. */
  public void keepVerdictsOf(LogState own) {
    displacedVerdicts.addAll(own.displacedVerdicts.all());
    if (own.mayDifferUnseen() || reconciliation.lastAdopted() != own.reconciliation.lastAdopted()) {
      displacedVerdicts.add(own.verdictLog.head().recent());
    }
  }

  CallTable calls() {
    return calls;
  }

  public ErasureKeys erasureKeys() {
    return erasureKeys;
  }

  public Optional<WebhookOutbox> webhook() {
    return Optional.ofNullable(webhook);
  }

  public TrailIds trailIds() {
    return trailIds;
  }

  public ErasureDebts erasureDebts() {
    return erasureDebts;
  }

  public CredentialTable credentials() {
    return credentials;
  }

  public List<AcceptedLoss> losses() {
    return List.copyOf(losses);
  }

  /** Those of the run's offices. */
  public List<AcceptedLoss> lossesIn(RunReport run) {
    return losses.stream().filter(loss -> run.cutoffs().containsKey(loss.office())).toList();
  }

  /** The last run that may have the record, if its erasure has begun and not ended. */
  public Optional<Long> openErasure(String office, String id) {
    return Optional.ofNullable(openErasures.get(office + "/" + id));
  }

  public List<Long> openTries(String office, String id) {
    return List.copyOf(openTries.getOrDefault(office + "/" + id, new TreeSet<>()));
  }

  public boolean hasErasureOpenSinceLatestRun() {
    return openErasures.containsValue(runs.latestComplete().map(RunReport::run).orElse(0L));
  }

  public boolean hasOpenErasures() {
    return !openErasures.isEmpty();
  }

  /** A view, which holds until the next entry. */
  public OfficeHistories histories() {
    return new OfficeHistories(
        positions, displacedPositions, branches, losses, roster.clusterVersion());
  }

  /** See {@link OfficeHistories#logged}. */
  public Optional<Position> position(String office) {
    return histories().logged(office).map(BranchPosition::position);
  }

  public Optional<byte[]> votersEntry() {
    return Optional.ofNullable(votersEntry);
  }

  public void noteVotersEntry(byte[] entry) {
    votersEntry = entry;
  }

  public SortedMap<Long, Long> epochEnds() {
    return Collections.unmodifiableSortedMap(epochEnds);
  }

  /** Changes whenever the voters go on from a log that may have lost entries. */
  public long lastEndedEpoch() {
    return epochEnds.reversed().keySet().stream()
        .filter(term -> !endedAtRestart.contains(term))
        .findFirst()
        .orElse(0L);
  }

  /**
   * Entries after this one may have been lost, and offices may know a roster from those.
   *
   * @param rosterVersion above any that lost entries can have reached, or 0 to leave it as it is
   */
  public void endEpoch(long term, long index, long rosterVersion) {
    noteEpochEnd(term, index, rosterVersion);
    if (rosterVersion > 0) {
      doubtRoles();
    }
  }

  /** No loss is known, but offices may have a roster from entries that all voters have lost. */
  public void endEpochAtRestart(long term, long index, long rosterVersion) {
    noteEpochEnd(term, index, rosterVersion);
    endedAtRestart.add(term);
  }

  private void noteEpochEnd(long term, long index, long rosterVersion) {
    epochEnds.put(term, index);
    if (founded() && rosterVersion > 0) {
      roster = roster.renumbered(rosterVersion);
      recallPositions();
    }
  }

  /** Lost entries may have made any office a voter or an owner, even one that is no member now. */
  private void doubtRoles() {
    if (roster.clusterVersion() >= Release.SECOND_VERSION) {
      members.doubtRoles();
    }
  }

  /** Applies the entry whole, or throws a {@link NearjoinException} and changes nothing. */
  public void apply(Entry entry) {
    Roster before =
        !founded() && entry instanceof Entry.FoundCluster it ? rosterBefore(it) : roster;
    applyAlone(entry);
    webhook().ifPresent(outbox -> outbox.noteRuns(runs, foundingId().orElse(0)));
    if (roster.clusterVersion() >= Release.THIRD_VERSION) {
      chooseWitnesses(before);
      if (roster.version() != before.version()) {
        // An office is sent the roster with its cutoff. A hub has none, and must reach every
        // office.
        members.mustLearn(roster.hubs(), roster.version());
      }
    }
  }

  /** Offices may have written under a roster that has outlived its log, but not under the first. */
  private static Roster rosterBefore(Entry.FoundCluster founding) {
    return founding.kind() == FoundingKind.FIRST
        ? founding.roster().withWitnesses(founding.settings().witnesses())
        : founding.roster();
  }

  /** Whichever entry has changed the roster or the setting, witnesses change only here. */
  private void chooseWitnesses(Roster before) {
    announce(roster.withWitnesses(settings.witnesses()));
    if (roster.version() != before.version() && witnessNotes().noteChange(before, roster)) {
      members.mustAllLearn(roster);
    }
  }

  private WitnessNotes witnessNotes() {
    if (witnessNotes == null) {
      witnessNotes = new WitnessNotes();
    }
    return witnessNotes;
  }

  /** Whom to ask about these offices' writes, by office. */
  public Map<String, Panels> panelsOf(Collection<String> offices) {
    return Objects.requireNonNullElseGet(witnessNotes, WitnessNotes::new).panelsOf(offices, roster);
  }

  public Panels panelsOf(String office) {
    return Objects.requireNonNull(panelsOf(List.of(office)).get(office));
  }

  /** Also for a backup's copy of the state, since the witnesses may be lost with the voters. */
  public void addWitnessed(Map<String, List<BranchPosition>> positions) {
    if (roster.clusterVersion() >= Release.THIRD_VERSION) {
      positions.forEach(witnessNotes()::keep);
    }
  }

  private void applyAlone(Entry entry) {
    reconciliation.requireAllowed(entry);
    switch (entry) {
      case Entry.Barrier _ -> {}
      case Entry.Reconcile reconcile -> reconciliation.begin(reconcile);
      case Entry.Adopt part -> reconciliation.add(part).ifPresent(whole -> adopt(whole, part));
      case Entry.ForClient asked -> {
        calls.requireTimely(asked);
        var _ = credentials.requireHolder(asked.origin());
        applyAlone(asked.change());
        calls.count(asked.change());
      }
      case Entry.NoteRetry retry -> calls.note(retry);
      case Entry.ClaimErasure claim -> erasureKeys.claim(claim);
      case Entry.BoundErasure bound -> erasureKeys.bind(bound);
      case Entry.Found found -> found(found);
      case Entry.FoundCluster founding -> found(founding);
      case Entry.NameFounding(long id) -> foundingId = foundingId().orElse(id);
      case Entry.ChangeSettings change -> {
        requireRestored();
        requireSettingsAsRead(change);
        if (!roster.hubs().isEmpty()) {
          change.settings().protocol().requireHubsAllowed();
        }
        if (!Objects.equals(change.settings().witnesses(), settings.witnesses())) {
          BootstrapConfig.checkWitnesses(change.settings().witnesses(), roster.members().size());
        }
        changeSettings(change.settings(), change.atMillis());
      }
      case Entry.PutMember(Member member) ->
          put(member.withVoter(roster.hasVoter(member.office())));
      case Entry.SetVoter(String office, boolean voter) -> setVoter(office, voter);
      case Entry.Retire(String office, long at) -> retire(office, at);
      case Entry.Revoke(String serial) -> announce(roster.revoking(serial));
      case Entry.NoteRelease(String office, Release release) -> noteRelease(office, release);
      case Entry.RosterDelivered(Set<String> offices, long version) ->
          members.told(offices, version);
      case Entry.AddCredential(HashedCredential added) -> credentials.add(added);
      case Entry.ChangeCredential changed -> credentials.change(changed, roster);
      case Entry.RenewCredential renewed -> credentials.renew(renewed, roster);
      case Entry.RevokeCredential(String name) -> credentials.revoke(name, roster);
      case Entry.CredentialsDelivered told -> credentials.debts().settle(told.offices());
      case Entry.AcceptLoss accept -> acceptLoss(accept);
      case Entry.NoteBranches told -> histories().noteBranches(told.office(), told.branches());
      case Entry.BeginErasure begin -> beginErasure(begin);
      case Entry.ReplaceResults replace -> runs.replaceResults(replace);
      case Entry.EndErasure end -> endErasure(end);
      case Entry.SetWebhook set -> {
        requireRestored();
        webhook = webhook().orElseGet(WebhookOutbox::new);
        webhook.set(set);
      }
      case Entry.RemoveWebhook _ -> {
        requireRestored();
        webhook = null;
      }
      case Entry.WebhookDelivered told -> webhook().ifPresent(it -> it.delivered(told));
      case Entry.WebhookGone gone -> webhook().ifPresent(it -> it.gone(gone));
      case Entry.NoteTrail noted -> trailIds.note(noted);
      case Entry.OweErasure(ErasureDebts.Debt debt) -> erasureDebts.add(debt, roster);
      case Entry.SettleErasures answers -> erasureDebts.settle(answers);
      case Entry.AppendVerdicts append -> appendVerdicts(append);
      case Entry.Restore part -> restore(part);
      case Entry.FlushVerdicts flush -> flushVerdicts(flush);
      case Entry.CarriedVerdicts carried -> verdictLog.carried(carried);
      case Entry.PutVerdict put -> verdicts.put(put.key(), put.verdict());
      case Entry.PutLink put -> putLink(put);
      case Entry.ReplaceEntities replace -> replaceEntities(replace);
      case Entry.RequestRun request -> request(request);
      case Entry.RequestNight(long start, Entry.RequestRun request) -> {
        request(request);
        runs.markScheduled(request.key());
        coveredUntilMillis = start;
      }
      case Entry.BeginNight(Entry.RequestNight scheduled) -> beginNight(scheduled);
      case Entry.Begin begin -> runs.begin(begin, new TreeSet<>(roster.offices()), settings());
      case Entry.LogCutoffs cutoffs -> logCutoffs(cutoffs);
      case Entry.ReportPositions reported -> reportPositions(reported);
      case Entry.KeepWitnessed kept -> addWitnessed(kept.positions());
      case Entry.ReleaseWitnesses(String office, long rosterVersion) -> {
        if (rosterVersion == roster.version()) {
          witnessNotes().release(office);
        }
      }
      case Entry.SuspendWitnesses(Set<String> hubs) -> announce(roster.suspending(hubs));
      case Entry.Decide decide -> runs.decide(decide);
      case Entry.Keep keep -> runs.keep(keep);
      case Entry.OfferInterim offer -> runs.offerInterim(offer);
      case Entry.SaveFile file -> runs.saveFile(file);
      case Entry.Publish publish -> {
        Optional<EntityLog.Publication> entities = Optional.ofNullable(publish.entities());
        entities.ifPresent(entityLog()::requireBaseOf);
        runs.publish(publish, settings.keepRuns(), roster.clusterVersion());
        entities.ifPresent(it -> entityLog = entityLog().with(it, runs.kept()));
        nights.noteComplete(runs.latestComplete().orElseThrow().run());
      }
      case Entry.SkipNumbers(long upTo, Entry.Fail failure) -> {
        apply(failure);
        runs.failRunning(failure.reason(), failure.atMillis());
        runs.skipNumbers(upTo);
        doubtRoles();
      }
      case Entry.Fail(long run, String reason, long at) -> runs.fail(run, reason, at);
    }
  }

  /** Throws if the result that the verdicts judge is gone. */
  public Entry requireCurrent(Entry.AppendVerdicts append) {
    Optional.ofNullable(append.judged())
        .ifPresent(judged -> judged.requireCurrent(runs, roster.clusterVersion()));
    return append;
  }

  /** Whatever was changed in the backup's state before it was logged. */
  public boolean wasRestoredFrom(String backup) {
    return restoration.isDoneFrom(backup);
  }

  /** The digest of the backup that was restored last. */
  public Optional<String> lastRestore() {
    return restoration.last();
  }

  /** Whether no entry can have been lost or replaced since an earlier state of the same log. */
  public boolean isUnbrokenSince(LogState earlier) {
    return lastEndedEpoch() == earlier.lastEndedEpoch()
        && restoration.endsLike(earlier.restoration)
        && reconciliation.lastAdopted() == earlier.reconciliation.lastAdopted();
  }

  /** A restore replaces everything, so the log must hold nothing that would be missed. */
  public void requireRestorable(String backup) {
    if (!wasRestoredFrom(backup)
        && (runs.latestComplete().isPresent()
            || verdictLog.head().serial() > 0
            || !verdicts.view().isEmpty())) {
      throw new NearjoinException(
          ErrorCode.NOT_ALLOWED,
          "These voters have results or verdicts of their own. A backup goes only into voters that"
              + " have all started empty, before any run. Nothing was changed.");
    }
  }

  private void restore(Entry.Restore part) {
    requireRestorable(part.digest());
    byte[] snapshot = restoration.isDone(part.digest()) ? null : restoration.add(part).orElse(null);
    if (snapshot == null) {
      return;
    }
    LogState saved = ControlCodec.decodeSnapshot(snapshot);
    Roster merged = roster.restoring(saved.roster, saved.positions.keySet(), part.atMillis());
    OfficeHistories lodged = histories().copy();
    Long ownFounding = foundingId;
    WitnessNotes ownNotes = witnessNotes;
    overwrite(snapshot);
    if (ownNotes != null) {
      witnessNotes().keepFrom(ownNotes);
    }
    foundingId = ownFounding;
    awaitsRestore = null;
    roster = merged;
    histories().keepFrom(lodged);
    recallPositions();
    restoration.finish(part.digest());
    for (RunReport run : runs.unfinished()) {
      apply(
          new Entry.Fail(
              run.run(),
              "The voters were restored from a backup made during the run.",
              part.atMillis()));
    }
  }

  /** Only for another cluster's backup, before it is logged in the one with this roster. */
  public void moveInto(Roster other) {
    roster = roster.movedInto(other);
  }

  private void adopt(byte[] snapshot, Entry.Adopt last) {
    DisplacedVerdicts own = displacedVerdicts;
    own.add(verdictLog.head().recent());
    overwrite(snapshot);
    displacedVerdicts = own;
    reconciliation.finish(last.donor());
    // Offices may have another voter's roster under the same number.
    roster = roster.renumbered(last.part().atMillis());
    recallPositions();
  }

  /**
   * For a log that may lack positions which offices take for logged. An office that is sent the
   * roster checks in, and then lodges its position again.
   */
  private void recallPositions() {
    if (roster.clusterVersion() >= Release.SECOND_VERSION) {
      members.mustAllLearn(roster);
    }
  }

  /** What describes this log itself stays: its voters and its epochs. */
  private void overwrite(byte[] snapshot) {
    byte[] ownVoters = votersEntry;
    Map<Long, Long> ownEpochs = Map.copyOf(epochEnds);
    Set<Long> ownRestarts = Set.copyOf(endedAtRestart);
    // A snapshot omits these while they are empty.
    nights.clear();
    erasureDebts.clear();
    trailIds.clear();
    webhook = null;
    witnessNotes = null;
    entityLog = null;
    ControlCodec.overwrite(this, snapshot);
    endedAtRestart.clear();
    endedAtRestart.addAll(ownRestarts);
    votersEntry = ownVoters;
    epochEnds.clear();
    epochEnds.putAll(ownEpochs);
  }

  private boolean mayDifferUnseen() {
    return roster.clusterVersion() < Release.SECOND_VERSION;
  }

  private void request(Entry.RequestRun request) {
    requireRestored();
    runs.request(request, settings().match());
    if (roster.clusterVersion() >= Release.SECOND_VERSION) {
      ruleTimeline.remember(runs);
    }
  }

  private void beginNight(Entry.RequestNight scheduled) {
    String key = scheduled.request().key();
    if (runs.requestedAs(key).isEmpty()) {
      apply(scheduled);
      nights.begin(runs.requestedAs(key).orElseThrow().run(), scheduled.startMillis());
    }
  }

  private void beginErasure(Entry.BeginErasure begin) {
    String name = begin.office() + "/" + begin.id();
    openErasures.put(name, runs.latestComplete().map(RunReport::run).orElse(0L));
    if (begin.claimant() != null && roster.clusterVersion() >= Release.SECOND_VERSION) {
      Set<Long> tries = openTries.computeIfAbsent(name, _ -> new TreeSet<>());
      Optional.ofNullable(begin.covered()).ifPresent(it -> it.forEach(tries::remove));
      tries.add(begin.claimant());
    }
    runs.failForErasure(begin.atMillis());
  }

  private void endErasure(Entry.EndErasure end) {
    String name = end.office() + "/" + end.id();
    Set<Long> tries = openTries.getOrDefault(name, new TreeSet<>());
    tries.removeIf(it -> end.claimant() == null || it.equals(end.claimant()));
    if (tries.isEmpty()) {
      openTries.remove(name);
      openErasures.remove(name);
    }
  }

  private void putLink(Entry.PutLink put) {
    requireRestored();
    if (put.ends().both().anyMatch(it -> openErasure(it.office(), it.id()).isPresent())) {
      throw new NearjoinException(
          ErrorCode.NOT_FOUND,
          "One of the records is being erased. Repeat its erasure until that is complete.");
    }
    entityLog = entityLog().with(put);
  }

  private void replaceEntities(Entry.ReplaceEntities replace) {
    entityLog = entityLog().with(replace);
    if (replace.erased() != null) {
      runs.failForErasure(replace.atMillis());
    }
  }

  private void appendVerdicts(Entry.AppendVerdicts append) {
    JudgedResult judged = append.judged();
    try {
      requireCurrent(append);
      verdictLog.append(append, runs.latestComplete().map(RunReport::run).orElse(0L));
    } catch (NearjoinException e) {
      // A leader that keeps other runs, or numbers the events otherwise, has acknowledged them.
      if (mayDifferUnseen() && runs.lacksARerun() && judged != null && judged.wasPublished(runs)) {
        displacedVerdicts.addRefused(append.events(), e.code() != ErrorCode.NOT_FOUND);
      }
      throw e;
    }
    append.imported().forEach(key -> verdicts.put(key, null));
  }

  private void flushVerdicts(Entry.FlushVerdicts flush) {
    List<byte[]> before = verdictLog.head().recent();
    verdictLog.flush(flush);
    if (mayDifferUnseen()) {
      // The file holds the leader's events, which may not be these.
      int filed = before.size() - verdictLog.head().recent().size();
      displacedVerdicts.add(before.subList(0, filed));
    }
  }

  private void found(Entry.Found found) {
    if (!founded()) {
      roster = Objects.requireNonNullElse(found.known(), Roster.founding(found.members()));
      changeSettings(found.settings(), found.atMillis());
      recallPositions();
      doubtRoles();
    }
  }

  private void found(Entry.FoundCluster founding) {
    if (!founded()) {
      foundingId = founding.id();
      awaitsRestore = founding.kind() == FoundingKind.RESTORE ? true : null;
      roster = founding.roster();
      changeSettings(founding.settings(), founding.atMillis());
      if (founding.kind() != FoundingKind.FIRST) {
        recallPositions();
        doubtRoles();
      }
    } else if (founding.kind() == FoundingKind.ANEW) {
      awaitsRestore = null;
    }
  }

  private void requireSettingsAsRead(Entry.ChangeSettings change) {
    if (change.before() != null
        && !settings.equals(change.before().inRevision(0))
        && !settings.equals(change.settings().inRevision(0))) {
      throw new NearjoinException(ErrorCode.SUPERSEDED, "The settings have changed meanwhile.");
    }
  }

  private void changeSettings(Settings changed, long atMillis) {
    if (!Objects.equals(changed.nightly(), settings.nightly())) {
      coveredUntilMillis = atMillis;
      if (roster.clusterVersion() >= Release.THIRD_VERSION) {
        nights.noteScheduleSet(atMillis);
      }
    }
    settings = changed.inRevision(0);
  }

  /** An office that became a hub would take its records out of the runs unseen. */
  private void requireKindAllowed(Member member) {
    String name = member.office();
    if (roster.hasHub(name) && !member.hub()) {
      throw new NearjoinException(
          ErrorCode.NOT_ALLOWED,
          name + " is a hub, and cannot become an office. Choose another name.");
    } else if (member.hub() && !roster.hasHub(name)) {
      if (roster.hasMember(name) || positions.containsKey(name)) {
        throw new NearjoinException(
            ErrorCode.NOT_ALLOWED,
            name + " is or was an office, and cannot become a hub. Choose another name.");
      }
      settings.protocol().requireHubsAllowed();
    }
  }

  private void put(Member member) {
    requireKindAllowed(member);
    Member before = roster.members().get(member.office());
    if (before != null
        && before.ownerFit()
        && !member.ownerFit()
        && roster.clusterVersion() >= Release.SECOND_VERSION) {
      members.noteLostRole(member.office());
    }
    if (member.voter() || member.sinceVersion() >= Release.THIRD_VERSION) {
      // Hubs witness writes, and a site's members share its link.
      // An office that does not know where the voters are cannot ask them.
      announce(roster.with(member));
    } else {
      roster = roster.with(member);
    }
  }

  private void setVoter(String office, boolean voter) {
    Member member = roster.member(office);
    roster = roster.with(member.withVoter(voter));
    if (member.voter() != voter && roster.clusterVersion() >= Release.SECOND_VERSION) {
      members.noteVoterChange(office, voter);
      if (!voter) {
        // A former voter on an old or empty disk goes by what the members say.
        members.mustAllLearn(roster);
      }
    }
  }

  /** For a change that must not wait for the next run. */
  private void announce(Roster changed) {
    if (!changed.equals(roster)) {
      roster = changed;
      members.mustAllLearn(changed);
    }
  }

  private void noteRelease(String office, Release release) {
    if (roster.hasMember(office)) {
      members.note(office, release);
      // Only a later release can raise the version, which spares a large founding this search.
      if (release.version() > roster.clusterVersion()) {
        raiseVersion();
      }
    }
  }

  /** Offices act on the version too, so they must not wait for the next run to hear of it. */
  private void raiseVersion() {
    Roster raised = roster.at(members.clusterVersion(roster));
    if (raised.clusterVersion() >= Release.THIRD_VERSION) {
      announce(raised);
    } else {
      roster = raised;
    }
  }

  private void retire(String office, long atMillis) {
    if (roster.hasVoter(office)) {
      throw new NearjoinException(
          ErrorCode.NOT_ALLOWED, office + " is a voter. Replace it as a voter, then retire it.");
    } else if (roster.offices().equals(List.of(office)) && !roster.hubs().isEmpty()) {
      throw new NearjoinException(
          ErrorCode.NOT_ALLOWED, office + " is the last office, and a cluster needs one.");
    }
    if (roster.clusterVersion() >= Release.SECOND_VERSION) {
      members.noteRetired(office, atMillis);
      credentials.debts().drop(office);
    }
    erasureDebts.release(office, roster.hasHub(office) ? roster.hubs() : List.of());
    announce(roster.without(office));
    raiseVersion();
    runs.failIfCutOff(office, office + " was retired after its cutoff.", atMillis);
    runs.leaveOut(office);
  }

  private void reportPositions(Entry.ReportPositions reported) {
    boolean checked = roster.clusterVersion() >= Release.SECOND_VERSION;
    (checked ? reported.following(this) : reported.positions())
        .forEach(
            (office, reached) ->
                histories()
                    .advance(
                        office, reached, reported.branches().getOrDefault(office, Branch.NONE)));
  }

  private void logCutoffs(Entry.LogCutoffs entry) {
    runs.logCutoffs(entry)
        .forEach(
            (office, cutoff) -> {
              histories()
                  .cutOff(office, cutoff, entry.branches().getOrDefault(office, Branch.NONE));
              Optional.ofNullable(witnessNotes)
                  .ifPresent(notes -> notes.noteCutoff(office, cutoff));
            });
  }

  private void acceptLoss(Entry.AcceptLoss entry) {
    AcceptedLoss loss = entry.loss();
    if (histories().acceptLoss(entry)) {
      runs.failIfCutOff(
          loss.office(),
          "A loss at " + loss.office() + " was accepted after its cutoff.",
          loss.acceptedAtMillis());
    }
  }
}
