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
import java.util.function.UnaryOperator;
import nearjoin.cluster.history.LogHistory;
import nearjoin.cluster.history.Quorum;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.Position;
import org.jspecify.annotations.Nullable;

/**
 * What the entries so far add up to, and how a founding or a restore replaces it. {@link
 * EntryApplier} has what the other entries do. Not thread-safe: see {@link RunLog#read}.
 */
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

  /** This and the next are those of {@link OpenErasures}. */
  @JsonProperty("openErasures")
  private final SortedMap<String, Long> openErasures = new TreeMap<>();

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

  /** Null, and so in no snapshot, before cluster version 4. */
  @JsonProperty("rosterEpochs")
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private @Nullable RosterEpochs rosterEpochs;

  /** Only cluster version 4 raises one. */
  @JsonProperty("runDoubt")
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private @Nullable RunDoubt runDoubt;

  /** Null, and so in no snapshot, before cluster version 5. */
  @JsonProperty("history")
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private @Nullable LogHistory history;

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

  /** Empty before cluster version 5. */
  public Optional<LogHistory> history() {
    return Optional.ofNullable(history);
  }

  LogHistory ownHistory() {
    if (history == null) {
      history = new LogHistory();
    }
    return history;
  }

  public Quorum logQuorum() {
    return history().orElseGet(LogHistory::new).quorum(roster.logWitnessCandidates());
  }

  /** Present while the log may have lost changes, or is known to have. */
  public Optional<String> whyNotWhole() {
    return history().flatMap(LogHistory::whyStopped);
  }

  public LogState requireWhole() {
    history().ifPresent(LogHistory::requireGoing);
    return this;
  }

  public Roster roster() {
    return roster;
  }

  /** Whether this log's own entries led to that roster, so that it has all that follows from it. */
  public boolean hasHad(Roster.Id id) {
    return id.epoch() == roster.epoch()
        ? id.version() <= roster.version()
        : rosterEpochs != null && rosterEpochs.contain(id);
  }

  /** The version that the roster had before a founding renumbered it. */
  public long foundedFrom() {
    return rosterEpochs == null ? roster.version() : rosterEpochs.foundedFrom();
  }

  RosterEpochs rosterEpochs() {
    if (rosterEpochs == null) {
      rosterEpochs = new RosterEpochs();
    }
    return rosterEpochs;
  }

  /** The roster's, or before cluster version 4 one with the retirements that have left a trace. */
  Lineage lineage() {
    if (roster.storedLineage() != null) {
      return roster.lineage();
    }
    Map<String, Integer> memberships = new TreeMap<>();
    positions.keySet().stream()
        .filter(it -> !roster.hasMember(it))
        .forEach(it -> memberships.put(it, 1));
    members
        .retiredAtMillis()
        .keySet()
        .forEach(it -> memberships.put(it, roster.hasMember(it) ? 2 : 1));
    return Lineage.NONE.with(memberships).with(RevokedCredentials.allBut(credentials.all()));
  }

  public MemberNotes members() {
    return members;
  }

  public Settings settings() {
    return settings.inRevision(settings.revisionAt(roster.clusterVersion()));
  }

  Settings storedSettings() {
    return settings;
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
            ? runs.scheduledSinceLatest().anyMatch(night -> night <= run.run())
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

  VerdictTable verdictTable() {
    return verdicts;
  }

  RuleTimeline ruleTimeline() {
    return ruleTimeline;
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

  public boolean hasErasureOpenSinceLatestRun() {
    return openErasures().anyBeganAfter(runs.latestCompleteNumber());
  }

  /** A view, which holds until the next entry. */
  public OpenErasures openErasures() {
    return new OpenErasures(openErasures, openTries);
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
      doubtStart(true);
    }
  }

  /** No loss is known, but offices may have a roster from entries that all voters have lost. */
  public void endEpochAtRestart(long term, long index, long rosterVersion) {
    noteEpochEnd(term, index, rosterVersion);
    endedAtRestart.add(term);
    doubtStart(false);
  }

  private void noteEpochEnd(long term, long index, long rosterVersion) {
    epochEnds.put(term, index);
    if (founded() && rosterVersion > 0) {
      replaceRoster(roster.renumbered(rosterVersion));
      recallPositions();
    }
  }

  /** Present from when the log may have gone back, until a later run is complete. */
  public Optional<RunDoubt> runDoubt() {
    return Optional.ofNullable(runDoubt).filter(it -> it.lastRun() >= runs.latestCompleteNumber());
  }

  /** Present while no run may be named as the latest. */
  public Optional<String> whyNoLatestRun() {
    return runDoubt().flatMap(it -> it.refusal(runs.latestCompleteNumber()));
  }

  /** Whether an operator lets the run be published although too few offices have heard of it. */
  public boolean isExcusedFromNotice(long run) {
    return rosterEpochs != null && run <= rosterEpochs.excusedRun();
  }

  /** A run that still lacks a cutoff cannot be what the operator has in mind. */
  void acceptLostRuns() {
    changeRunDoubt(RunDoubt::accepting);
    runs.running().stream()
        .filter(run -> run.cutoffs().keySet().containsAll(roster.offices()))
        .forEach(run -> rosterEpochs().noteExcused(run.run()));
  }

  void changeRunDoubt(UnaryOperator<RunDoubt> change) {
    runDoubt = runDoubt().map(change).orElse(null);
  }

  /**
   * The log may have gone back.
   *
   * @param trusted whether an operator has chosen to go on from it
   */
  void doubtStart(boolean trusted) {
    if (roster.clusterVersion() >= Release.FIFTH_VERSION) {
      // The operator's word comes in an entry of its own, once the witnesses have been asked.
      ownHistory().beginDoubt(roster.epoch());
    } else if (roster.clusterVersion() == Release.FOURTH_VERSION) {
      runDoubt =
          RunDoubt.after(
              runDoubt().orElse(null),
              roster.epoch(),
              runs,
              rosterEpochs().announcedRun(),
              trusted);
    }
    if (roster.clusterVersion() >= Release.FOURTH_VERSION) {
      rosterEpochs().noteListed(false);
    }
  }

  /** An operator has begun this log, or replaced its state. */
  private void beginEra(long atMillis) {
    if (roster.clusterVersion() >= Release.FIFTH_VERSION) {
      ownHistory().beginEra(atMillis);
    }
  }

  /** The start at which entries were lost raised no doubt if it was below cluster version 4. */
  void doubtRunsFromBeforeUpgrade() {
    if (runDoubt == null && history == null && roster.lineage().newAt() == 0) {
      runDoubt = RunDoubt.after(null, roster.epoch(), runs, rosterEpochs().announcedRun(), false);
    }
  }

  /** A member shows that what was founded as a new cluster is none. */
  void noteEarlierLog() {
    if (roster.lineage().offices() == OfficeList.PRESUMED) {
      doubtOffices();
    }
  }

  /** Entries were lost before the voters last started. One list of the offices covers them all. */
  void noteLostEntries(long atMillis) {
    if (!rosterEpochs().areOfficesListed()) {
      doubtOffices();
      roster.whyDisputed().ifPresent(why -> runs.failRunning(why, atMillis));
    }
  }

  /** Lost entries may have joined an office. Changes nothing before cluster version 4. */
  public void doubtOffices() {
    replaceRoster(roster.with(roster.lineage().with(OfficeList.IN_DOUBT)));
  }

  /** Lost entries may have made any office a voter or an owner, even one that is no member now. */
  void doubtRoles() {
    if (roster.clusterVersion() >= Release.SECOND_VERSION) {
      members.doubtRoles();
    }
  }

  /** Applies the entry whole, or throws a {@link NearjoinException} and changes nothing. */
  public void apply(Entry entry) {
    apply(entry, 0);
  }

  /** Likewise, given the hash of the entry as it is logged. */
  public void apply(Entry entry, long hash) {
    RisingNumbers before = RisingNumbers.of(this);
    Roster earlier = roster;
    boolean isChange = !Chores.include(entry);
    if (isChange && !(entry instanceof Entry.AcceptLostEntries)) {
      requireWhole();
    }
    new EntryApplier(this).apply(entry);
    if (roster.clusterVersion() >= Release.FOURTH_VERSION && !(entry instanceof Entry.Barrier)) {
      rosterEpochs().countEntry();
    }
    if (roster.clusterVersion() >= Release.FIFTH_VERSION) {
      LogHistory own = ownHistory();
      if (isChange) {
        own.noteChange(roster.epoch(), hash, moversSince(earlier));
      }
    }
    RisingNumbers.of(this).requireNoneBelow(before);
  }

  /** Those who have become or ceased to be possible witnesses of the log. */
  private Set<String> moversSince(Roster earlier) {
    Set<String> movers = new TreeSet<>();
    if (earlier.version() != roster.version() && earlier.version() >= 0) {
      movers.addAll(earlier.logWitnessCandidates());
      for (String candidate : roster.logWitnessCandidates()) {
        if (!movers.remove(candidate)) {
          movers.add(candidate);
        }
      }
    }
    return movers;
  }

  void replaceRoster(Roster changed) {
    if (changed.epoch() != roster.epoch()) {
      rosterEpochs().noteEnd(roster);
    }
    roster = changed;
  }

  void replaceEntityLog(EntityLog changed) {
    entityLog = changed;
  }

  void replaceWebhook(@Nullable WebhookOutbox outbox) {
    webhook = outbox;
  }

  void coverUntil(long millis) {
    coveredUntilMillis = millis;
  }

  void nameFounding(long id) {
    foundingId = foundingId().orElse(id);
  }

  void noteCutoff(String office, Position cutoff, long branch) {
    histories().cutOff(office, cutoff, branch);
    Optional.ofNullable(witnessNotes).ifPresent(notes -> notes.noteCutoff(office, cutoff));
  }

  WitnessNotes witnessNotes() {
    if (witnessNotes == null) {
      witnessNotes = new WitnessNotes();
    }
    return witnessNotes;
  }

  /** The members, and the retired offices, whose witnesses are asked if they return. */
  public Set<String> witnessedNodes() {
    Set<String> nodes = new TreeSet<>(roster.members().keySet());
    Optional.ofNullable(witnessNotes).ifPresent(it -> nodes.addAll(it.officesWithFormerPanels()));
    return nodes;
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

  /** Throws if the result that the verdicts judge is gone. */
  public Entry requireCurrent(Entry.AppendVerdicts append) {
    Optional.ofNullable(append.judged())
        .ifPresent(judged -> judged.requireCurrent(runs, roster.clusterVersion()));
    return append;
  }

  /** Throws if the link is sure to be refused. A state that is behind the sender's cannot tell. */
  public Entry requireCurrent(Entry.PutLink put) {
    if (Objects.requireNonNullElse(put.version(), 0L) <= entityLog().version()) {
      var _ = entityLogWith(put);
    }
    return put;
  }

  EntityLog entityLogWith(Entry.PutLink put) {
    requireRestored();
    if (put.ends().both().anyMatch(it -> openErasures().of(it.office(), it.id()).isPresent())) {
      throw new NearjoinException(
          ErrorCode.NOT_FOUND,
          "One of the records is being erased. Repeat its erasure until that is complete.");
    }
    return entityLog().with(put);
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
        && (earlier.rosterEpochs == null
            || (rosterEpochs != null
                && rosterEpochs.follow(
                    earlier.rosterEpochs, earlier.roster.epoch(), roster.epoch())))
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

  void restore(Entry.Restore part) {
    requireRestorable(part.digest());
    byte[] snapshot = restoration.isDone(part.digest()) ? null : restoration.add(part).orElse(null);
    if (snapshot == null) {
      return;
    }
    LogState saved = ControlCodec.decodeSnapshot(snapshot);
    Roster merged = rosterAfterRestoring(saved, part.atMillis());
    OfficeHistories lodged = histories().copy();
    Long ownFounding = foundingId;
    WitnessNotes ownNotes = witnessNotes;
    overwrite(snapshot);
    if (ownNotes != null) {
      witnessNotes().keepFrom(ownNotes);
    }
    foundingId = ownFounding;
    awaitsRestore = null;
    replaceRoster(merged);
    if (merged.clusterVersion() >= Release.FOURTH_VERSION) {
      // Another cluster's roster has no voters here, and none of its witnesses holds anything.
      if (!saved.roster.voters().isEmpty()) {
        var _ = witnessNotes().recall(saved.roster, merged);
      }
      new RosterRecall(this).revokeCredentials(merged.lineage(), saved.lineage());
    }
    trailIds.doubt(merged);
    credentials.noteUpgrade(saved.roster, merged);
    // Before the fourth version, only the end of the upgrade recorded what had been revoked.
    if (merged.clusterVersion() >= Release.FIFTH_VERSION
        && saved.roster.clusterVersion() < Release.FOURTH_VERSION
        && !saved.roster.voters().isEmpty()
        && merged.lineage().credentials().survivors() == null) {
      credentials.setAllAside();
    }
    members.noteForgottenRetirements(saved.lineage(), merged, part.atMillis());
    histories().keepFrom(lodged);
    recallPositions();
    doubtStart(true);
    beginEra(part.atMillis());
    restoration.finish(part.digest());
    for (RunReport run : runs.unfinished()) {
      apply(
          new Entry.Fail(
              run.run(),
              "The voters were restored from a backup made during the run.",
              part.atMillis()));
    }
  }

  private Roster rosterAfterRestoring(LogState saved, long atMillis) {
    if (roster.clusterVersion() < Release.FOURTH_VERSION) {
      return roster.restoring(saved.roster, saved.positions.keySet(), atMillis);
    }
    Lineage backup = saved.lineage();
    Roster both =
        roster
            .with(
                lineage()
                    .with(backup.memberships())
                    // An earlier version's backup cannot tell which secrets outlasted the upgrade.
                    .with(saved.roster.lineage().credentials())
                    .with(OfficeList.IN_DOUBT))
            .confirming(roster.voters());
    Set<String> retired = new TreeSet<>(backup.memberships().keySet());
    retired.removeIf(it -> !backup.hasRetired(it) || !both.lineage().hasRetired(it));
    return both.restoring(saved.roster, retired, atMillis);
  }

  /** Only for another cluster's backup, before it is logged in the one with this roster. */
  public void moveInto(Roster other) {
    roster = roster.movedInto(other);
  }

  void adopt(byte[] snapshot, Entry.Adopt last) {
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

  /** What describes this log itself stays: its voters, its epochs and its marks. */
  private void overwrite(byte[] snapshot) {
    byte[] ownVoters = votersEntry;
    LogHistory ownHistory = history;
    Map<Long, Long> ownEpochs = Map.copyOf(epochEnds);
    Set<Long> ownRestarts = Set.copyOf(endedAtRestart);
    // A snapshot omits these while they are empty.
    nights.clear();
    erasureDebts.clear();
    trailIds.clear();
    webhook = null;
    witnessNotes = null;
    runDoubt = null;
    history = null;
    rosterEpochs = null;
    entityLog = null;
    ControlCodec.overwrite(this, snapshot);
    endedAtRestart.clear();
    endedAtRestart.addAll(ownRestarts);
    votersEntry = ownVoters;
    history = ownHistory;
    epochEnds.clear();
    epochEnds.putAll(ownEpochs);
  }

  boolean mayDifferUnseen() {
    return roster.clusterVersion() < Release.SECOND_VERSION;
  }

  void found(Entry.Found found) {
    if (!founded()) {
      roster = Objects.requireNonNullElse(found.known(), Roster.founding(found.members()));
      replaceSettings(found.settings(), found.atMillis());
      recallPositions();
      doubtRoles();
    }
  }

  void found(Entry.FoundCluster founding) {
    if (!founded()) {
      foundingId = founding.id();
      awaitsRestore = founding.kind() == FoundingKind.RESTORE ? true : null;
      roster = founding.roster();
      if (roster.clusterVersion() >= Release.FOURTH_VERSION) {
        rosterEpochs().noteFounding(roster);
        roster = roster.renumbered(founding.atMillis());
        roster =
            roster.with(
                founding.kind() == FoundingKind.FIRST
                    ? roster.lineage().ofNewCluster()
                    : roster.lineage().afterLoss());
      }
      replaceSettings(founding.settings(), founding.atMillis());
      if (founding.kind() != FoundingKind.FIRST) {
        trailIds.doubt(roster);
        members.noteForgottenRetirements(Lineage.NONE, roster, founding.atMillis());
        doubtStart(true);
        recallPositions();
        doubtRoles();
      }
      beginEra(founding.atMillis());
    } else if (founding.kind() == FoundingKind.ANEW) {
      awaitsRestore = null;
    }
  }

  void replaceSettings(Settings changed, long atMillis) {
    if (!Objects.equals(changed.nightly(), settings.nightly())) {
      coveredUntilMillis = atMillis;
      if (roster.clusterVersion() >= Release.THIRD_VERSION) {
        nights.noteScheduleSet(atMillis);
      }
    }
    settings = changed.inRevision(0);
  }
}
