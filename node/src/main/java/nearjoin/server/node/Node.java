package nearjoin.server.node;

import java.lang.System.Logger.Level;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import nearjoin.audit.Audits;
import nearjoin.cluster.coordinator.Joins;
import nearjoin.cluster.coordinator.LoggedHubContext;
import nearjoin.cluster.coordinator.MedianClock;
import nearjoin.cluster.coordinator.TrafficMeter;
import nearjoin.cluster.log.ForwardedCalls;
import nearjoin.cluster.log.LogSizes;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.witness.Witness;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.DiskWatchdog;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.Stamp;
import nearjoin.config.BootstrapConfig;
import nearjoin.config.NodeConfig;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.HashedCredential;
import nearjoin.join.CheckResult;
import nearjoin.join.RecordChecks;
import nearjoin.net.pki.KeyFiles;
import nearjoin.net.pki.RenewableIdentity;
import nearjoin.net.transport.Peers;
import nearjoin.net.transport.TlsTransport;
import nearjoin.net.transport.Traffic;
import nearjoin.net.transport.Transport;
import nearjoin.records.sources.ColumnProfile;
import nearjoin.records.sources.SourceRegister;
import nearjoin.records.store.Backup;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.HubFolders;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;
import nearjoin.records.store.Snapshots;
import nearjoin.server.node.context.AuthorizingTransport;
import nearjoin.server.node.context.JoinFactory;
import nearjoin.server.node.context.MachineHealth;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.context.NodeCalls.Health;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.context.PauseWatch;
import nearjoin.server.node.context.Peering;
import nearjoin.server.node.credentials.ClusterCredentials;
import nearjoin.server.node.credentials.CredentialCopy;
import nearjoin.server.node.credentials.CredentialDelivery;
import nearjoin.server.node.hub.HubRole;
import nearjoin.server.node.membership.AnyVoter;
import nearjoin.server.node.membership.DuplicateGuard;
import nearjoin.server.node.membership.GuardedTransport;
import nearjoin.server.node.membership.HomeMachine;
import nearjoin.server.node.membership.KnownRoster;
import nearjoin.server.node.membership.LogWitness;
import nearjoin.server.node.membership.MemberErasure;
import nearjoin.server.node.membership.Strays;
import nearjoin.server.node.office.Acknowledgements;
import nearjoin.server.node.office.CopyKeeper;
import nearjoin.server.node.office.ErasureRpcHandlers;
import nearjoin.server.node.office.OfficeInputs;
import nearjoin.server.node.office.OfficeRole;
import nearjoin.server.node.office.OfficeRpcHandlers;
import nearjoin.server.node.office.ProfileRequest;
import nearjoin.server.node.office.Scrubber;
import nearjoin.server.node.office.WriteGate;
import nearjoin.server.node.status.HungDiskGuard;
import nearjoin.server.node.status.MachineProbe;
import nearjoin.server.node.status.StarvationWatch;
import nearjoin.server.node.voter.PinnedInterim;
import nearjoin.server.node.voter.PinnedResult;
import nearjoin.server.node.voter.Voter;
import nearjoin.server.node.voter.VoterLifecycle;
import nearjoin.server.trail.AuditTrail;
import nearjoin.suggest.Suggestions;
import nearjoin.trial.Trials;
import org.jspecify.annotations.Nullable;

/** A running node. It starts without waiting for any other; see {@link #problem}. */
public final class Node implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Node.class.getName());

  private final Deque<AutoCloseable> opened = new ArrayDeque<>();
  private final NodeContext context;
  private final @Nullable OfficeRole officeRole;
  private final Supplier<Optional<NearjoinException>> roleObstacle;
  private final TrafficMeter meter;
  private final DuplicateGuard duplicates;

  private final VoterLifecycle voterRole;
  private final Control control;
  private final RecordChecks checks;
  private final Audits audits;
  private final Trials trials;
  private final Suggestions suggestions;
  private final ClusterCredentials credentials;
  private final CredentialCopy credentialCopy;
  private final Strays strays;
  private final MachineProbe vitals;
  private final Peering peering;
  private final TrailKeeper trail;
  private final AtomicReference<UUID> erasureMark = new AtomicReference<>(UUID.randomUUID());
  private volatile Supplier<Optional<String>> accessProblem = Optional::empty;
  private volatile Supplier<Optional<NearjoinException>> hungDisk = Optional::empty;
  private volatile Supplier<List<HashedCredential>> fileCredentials = List::of;

  /** The transport stays the caller's to close. */
  public Node(NodeContext context) {
    this(context, InstantSource.system());
  }

  /** The machine's clock shows its pauses. A test may move the context's on without one. */
  Node(NodeContext context, InstantSource machineClock) {
    this.context = context;
    strays = new Strays(context.timing());
    meter = new TrafficMeter(office(), context.traffic(), context.peers()::isNeighbour);
    RecordStore store = openFolders();
    // Only now is it sure that the mirror is this node's.
    KnownRoster roster = new KnownRoster(context);
    AnyVoter voters = new AnyVoter(context, roster);
    LogWitness logWitness = own(new LogWitness(context, roster, voters));
    OfficeInputs inputs = store == null ? null : OfficeInputs.open(context, store);
    Snapshots snapshots =
        store != null
            ? store
            : _ -> {
              throw Roster.hasNoRecords(office());
            };
    own(new CarrierGuard(CarrierGuard.STALL));
    AuthorizingTransport.Screen membersOnly =
        caller -> {
          // A retired node hears of no later retirement, so it answers nobody.
          roster.requireMember(office());
          roster.requireMember(caller);
        };
    boolean knownDisk = (store != null && store.position().sequence() > 0) || roster.isSaved();
    duplicates =
        own(
            new DuplicateGuard(
                context,
                roster,
                new HomeMachine(context, !knownDisk),
                strays,
                new AuthorizingTransport(context.transport(), membersOnly)));
    Transport guarded = new GuardedTransport(context.transport(), duplicates, roster);
    AuthorizingTransport forMembers = new AuthorizingTransport(guarded, membersOnly);
    Joins joins;
    try {
      joins = own(context.joinFactory().create(context, forMembers, snapshots));
    } catch (RuntimeException e) {
      close();
      throw e;
    }
    voterRole = own(new VoterLifecycle(context, guarded, roster, meter, joins, strays, knownDisk));

    Witness witness =
        own(
            new Witness(
                forMembers,
                context.timing(),
                context.disk(),
                context.witnessFile(),
                context.stamp(),
                roster,
                voterRole::caughtUpLog));
    context.transport().datagrams().ifPresent(witness::serve);
    roster.onChange(witness::noteNewRoster);
    PauseWatch pauses = own(new PauseWatch(machineClock, context.timing()));
    witness.watch(pauses::count);
    pauses.onPause(witness::noteNewRoster);
    voterRole.onTrustWithoutVoters(witness::trustDisk);
    credentialCopy = new CredentialCopy(context, roster, voters, voterRole);

    credentials =
        new ClusterCredentials(
            context,
            roster,
            voters,
            voterRole,
            credentialCopy,
            own(CredentialDelivery.start(context, voterRole)));
    ForwardedCalls forwarded = new ForwardedCalls(forMembers);
    control =
        new NodeControl(context, roster, voters, voterRole, credentials, credentialCopy, forwarded);

    vitals = new MachineProbe(context, joins.signatures()::copies);
    Transport forVoters = new AuthorizingTransport(context.transport(), roster::requireVoter);
    audits = own(new Audits(forVoters, snapshots, context.traffic(), context.timing()));
    trials = own(new Trials(forVoters, context.traffic(), context.timing()));
    suggestions = own(new Suggestions(forVoters, context.timing(), context.clock()));
    checks =
        joins
            .signatures()
            .serveChecks(
                new CheckContext(office(), roster, voterRole::caughtUpLog, this::position));
    joins
        .signatures()
        .watchCopies(new LoggedHubContext(context.hub(), roster, voterRole::caughtUpLog));
    MemberErasure erasure = new MemberErasure(context, roster, joins, erasureMark);
    erasure.serve(forVoters);
    trail = own(new TrailKeeper(context, roster, voters));
    if (store == null || inputs == null) {
      HubRole hub = own(new HubRole(context, roster, voters, credentialCopy));
      hub.serve(forVoters, meter);
      officeRole = null;
      roleObstacle = hub::obstacle;
    } else {
      WriteGate gate =
          own(
              new WriteGate(
                  context,
                  store,
                  roster,
                  voters,
                  duplicates,
                  credentialCopy,
                  voterRole,
                  pauses,
                  trail.trail()::stateRollback,
                  knownDisk));
      own(new Scrubber(store));
      CopyKeeper copies = own(new CopyKeeper(context, roster, credentialCopy, gate));
      Acknowledgements acknowledgements =
          own(new Acknowledgements(context, store, gate, roster, voters, credentialCopy, copies));
      new OfficeRpcHandlers(
              context, store, gate, roster, credentialCopy, meter, inputs, trail.trail())
          .serve(forVoters, forMembers);
      new ErasureRpcHandlers(context, store, gate, acknowledgements, erasure).serve(forVoters);
      Runnable requireIntact =
          () ->
              gate.obstacle()
                  .filter(it -> it.code() == ErrorCode.RECORDS_LOST || gate.isUnchecked())
                  .or(gate::whyNoReads)
                  .ifPresent(
                      lost -> {
                        throw lost;
                      });
      trials.serve(store, requireIntact);
      suggestions.serve(store, requireIntact);
      officeRole = new OfficeRole(store, inputs, gate, acknowledgements);
      roleObstacle = gate::obstacle;
    }
    peering =
        new Peering(
            forMembers, new AuthorizingTransport(guarded, roster::requireVoter), roster, forwarded);
    MedianClock.TIME.serve(forMembers, (_, _) -> context.clock().millis());
    NodeCalls.HEALTH.serve(forMembers, (_, _) -> health());
    logWitness.start(pauses);
  }

  /** Returns the store, unless this is a hub. */
  private @Nullable RecordStore openFolders() {
    if (context.hub()) {
      own(
          new HubFolders(
              context.disk(),
              context.stamp(),
              context.data(),
              context.mirror(),
              context.storeFolder()));
      return null;
    }
    return own(
        RecordStore.open(
            context.disk(), context.stamp(), List.of(context.storeFolder(), context.mirror())));
  }

  /** Starts a node on real sockets and the real disk. */
  public static Node start(NodeConfig config) {
    BootstrapConfig founding = BootstrapConfig.read(config.founding());
    Peers peers = new Peers();
    Traffic traffic = new Traffic();
    TlsTransport transport = config.openTransport(peers, traffic);
    try {
      Node node =
          new Node(
              new NodeContext(
                  config.stamp().cluster(),
                  founding,
                  config.data(),
                  config.mirror(),
                  Objects.requireNonNull(config.identity().key().toAbsolutePath().getParent()),
                  transport,
                  traffic,
                  peers,
                  Disk.REAL,
                  config.timeouts(),
                  LogSizes.DEFAULT,
                  InstantSource.system(),
                  JoinFactory.of(config),
                  config.hub()));
      node.own(transport);
      node.hungDisk =
          node.own(new HungDiskGuard(node.context, transport, DiskWatchdog.TICK))::obstacle;
      if (config.hub()) {
        node.vitals.watchStarvation(node.own(StarvationWatch.start(node.context.clock()))::percent);
      }
      CredentialFile file = new CredentialFile(config.credentials());
      node.fileCredentials = file::readable;
      node.accessProblem = () -> file.problem().or(() -> node.whyNotSigning(config));
      for (KeyFiles shown :
          Stream.of(config.identity(), config.https()).filter(Objects::nonNull).toList()) {
        // Read as the transport reads it, which keeps its certificate if the new one will not do.
        RenewableIdentity identity =
            shown.equals(config.identity())
                ? new RenewableIdentity(shown, config::readIdentity)
                : RenewableIdentity.of(shown);
        node.vitals.watchCertificate(() -> identity.get().certificate().getNotAfter().toInstant());
      }
      return node;
    } catch (RuntimeException e) {
      transport.close();
      throw e;
    }
  }

  public String office() {
    return context.office();
  }

  public Stamp stamp() {
    return context.stamp();
  }

  /** A hub throws at every call for records, their sources or their writes. */
  public boolean isHub() {
    return officeRole == null;
  }

  public Control control() {
    return control;
  }

  /** Changes whenever an erasure reaches this node, and at each start. */
  public UUID erasureMark() {
    return Objects.requireNonNull(erasureMark.get());
  }

  /** Those that this node accepts besides the cluster's. */
  public List<HashedCredential> fileCredentials() {
    return fileCredentials.get();
  }

  public ClusterCredentials credentials() {
    return credentials;
  }

  /**
   * Call {@link #requireWritable} before each write to it, and {@link #requireReadable} to read.
   */
  public RecordStore store() {
    return requireOffice().store();
  }

  /** All zeros for a hub. */
  public Position position() {
    return isHub() ? new Position(0, 0, 0, 0, 0) : store().position();
  }

  public SourceRegister sources() {
    return requireOffice().inputs().sources();
  }

  public AuditTrail trail() {
    return trail.trail();
  }

  public Peering peering() {
    return peering;
  }

  public MachineProbe vitals() {
    return vitals;
  }

  /** The partners of unsaved records, each given as its fields. */
  public CheckResult check(List<byte[]> records) throws InterruptedException {
    requireReadable();
    if (peering.roster().get().clusterVersion() < Release.THIRD_VERSION) {
      throw new NearjoinException(
          ErrorCode.UNSUPPORTED_VERSION,
          "A check needs cluster version %d. Upgrade every node first."
              .formatted(Release.THIRD_VERSION));
    }
    return checks.check(records);
  }

  /** Voters only. */
  public ColumnProfile profileOf(String office, ProfileRequest request)
      throws InterruptedException {
    return ProfileRequest.CALL.ask(
        context.transport(), office, request, context.timing().patience());
  }

  public Audits audits() {
    return audits;
  }

  public Suggestions suggestions() {
    return suggestions;
  }

  public Trials trials() {
    return trials;
  }

  public Traffic traffic() {
    return context.traffic();
  }

  /** Empty unless this node is a voter now. */
  public Optional<RunLog> runLog() {
    return voterRole.current().map(Voter::log);
  }

  public void requireVoter() throws InterruptedException {
    var _ = voterRole.require();
  }

  /** Throws if the office has lost records, is no member, or has yet to check its records. */
  public void requireWritable() throws InterruptedException {
    requireOffice().gate().requireOpen();
  }

  /** The same, and throws while its records may be old ones. */
  public void requireReadable() throws InterruptedException {
    requireOffice().gate().requireCaughtUp();
  }

  /**
   * Has this node go on without those that it waits for, and says what it does then. Throws if
   * trust would change nothing.
   */
  public String trust() throws InterruptedException {
    if (!peering.roster().get().hasVoter(office())
        && voterRole.obstacle().isEmpty()
        && (officeRole == null || !officeRole.gate().needsTrust())) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "Trust would change nothing at %s, which is no voter and waits for no check of its disks.%s"
              .formatted(office(), sentenceOf(obstacle().or(this::lackOfWitnesses))));
    }
    control.trustThisVoter();
    return "%s takes its disks for current.%s".formatted(office(), sentenceOf(lackOfWitnesses()));
  }

  private static String sentenceOf(Optional<NearjoinException> problem) {
    return problem.map(it -> " " + it.getMessage()).orElse("");
  }

  /** For a client's receipt. Empty while the office takes no write. */
  public Optional<BranchPosition> vouchedHead() {
    WriteGate gate = requireOffice().gate();
    return gate.obstacle().isEmpty() ? Optional.of(store().touchedHead()) : Optional.empty();
  }

  /** A client has seen the office reach this position. If the store lacks it, the office stops. */
  public void notePresented(BranchPosition receipt) {
    requireOffice().gate().notePresented(receipt);
  }

  /** Call this between a write and its acknowledgement, so that its loss would be noticed. */
  public void awaitReported() throws InterruptedException {
    requireOffice().acknowledgements().awaitWitnessed();
  }

  public Backup.Source backup(boolean unchecked) throws InterruptedException {
    requireOffice().gate().requireFitForBackup(unchecked);
    requireOffice().gate().checkMinorityWrites();
    // An earlier release could not restore the attachments.
    return peering.roster().get().clusterVersion() < Release.FOURTH_VERSION
        ? store().backup()
        : store().backup(requireOffice()::attachments);
  }

  /** Present while writes are refused for want of witnesses. */
  public Optional<NearjoinException> lackOfWitnesses() {
    return officeRole == null ? Optional.empty() : officeRole.acknowledgements().obstacle();
  }

  /** Why this node cannot do its part now, and what to do about it. */
  public Optional<String> problem() {
    return obstacle().map(Throwable::getMessage);
  }

  /** The problem with its code, which is {@code NOT_READY} if time alone may end it. */
  public Optional<NearjoinException> obstacle() {
    return hungDisk
        .get()
        .or(duplicates::refusal)
        .or(() -> voterRole.obstacle().map(why -> new NearjoinException(ErrorCode.NOT_READY, why)))
        .or(roleObstacle);
  }

  /** Present while one of its disks does not answer. */
  public Optional<NearjoinException> hungDisk() {
    return hungDisk.get();
  }

  public boolean isReady() {
    return problem().isEmpty();
  }

  /**
   * Voters only: a complete run's result, confirmed with a quorum after this call began.
   *
   * @param run empty for the latest
   */
  public PinnedResult openResult(OptionalLong run) throws InterruptedException {
    return voterRole.require().openResult(run);
  }

  /** Voters only: the runs that can be opened, newest first, as of the last that was. */
  public List<Long> keptRuns() {
    return voterRole.require().log().read(state -> state.runs().kept()).reversed().stream()
        .map(RunReport::run)
        .toList();
  }

  /** Voters only: whether an earlier state of the interim result may still be served. */
  public boolean isStillOffered(PinnedInterim earlier) {
    return voterRole.require().log().read(earlier::isStillOfferedIn);
  }

  /** Voters only: what is verified so far of the newest run that is not complete. */
  public PinnedInterim openInterim() throws InterruptedException {
    return voterRole.require().openInterim();
  }

  @Override
  public synchronized void close() {
    while (!opened.isEmpty()) {
      try {
        opened.pop().close();
      } catch (Exception e) {
        LOG.log(Level.WARNING, "A part of " + office() + " did not close cleanly.", e);
      }
    }
  }

  private Optional<NearjoinException> whyNoReads() {
    return officeRole == null ? Optional.empty() : officeRole.gate().whyNoReads();
  }

  private OfficeRole requireOffice() {
    if (officeRole == null) {
      throw Roster.hasNoRecords(office());
    }
    return officeRole;
  }

  private <T extends AutoCloseable> T own(T part) {
    opened.push(part);
    return part;
  }

  /** Offices ask only the voters to sign. */
  private Optional<String> whyNotSigning(NodeConfig config) {
    return config.authorityFolder() == null || peering.roster().get().hasVoter(office())
        ? Optional.empty()
        : Optional.of(
            "%s has the authority but is no voter, so it signs nothing. Move %s and the line 'authority_folder' to a voter, and restart both."
                .formatted(office(), config.authorityFolder()));
  }

  private Health health() {
    long run = meter.markedRun();
    MachineHealth machine = vitals.read();
    return new Health(
        position(),
        // A full disk is no obstacle: the node still serves reads, and must be sent the next write.
        machine
            .fullDisk()
            // Before the office's own, since the trust that ends one also gives up the other.
            .or(() -> voterRole.caughtUpLog().flatMap(RunLog::whyUnwitnessed))
            .or(this::problem)
            .or(() -> lackOfWitnesses().map(Throwable::getMessage))
            .or(() -> voterRole.current().flatMap(Voter::problem))
            .or(() -> whyNoReads().map(Throwable::getMessage))
            .or(duplicates::problem)
            .or(() -> isHub() ? Optional.empty() : store().diskProblem())
            .or(trail::problem)
            .or(() -> isHub() ? Optional.empty() : sources().problem())
            .or(accessProblem)
            .orElse(null),
        run,
        meter.sentIn(run),
        isHub() ? Map.of() : sources().readAtMillis(),
        isHub() ? Map.of() : sources().lags(),
        machine,
        voterRole.current().map(Voter::overview).orElse(null),
        credentialCopy.tag(),
        credentialCopy.notices(fileCredentials.get()),
        strays.warnings(),
        officeRole == null ? List.of() : officeRole.inputs().columns().unread(),
        context.transport().stalledPeers());
  }
}
