package nearjoin.server.node.membership;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RosterHistory;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Address;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.context.NodeCalls.RosterNews;
import nearjoin.server.node.context.NodeContext;
import org.jspecify.annotations.Nullable;

/** The newest roster that this node has seen. It feeds the transport, and outlasts a restart. */
public final class KnownRoster implements Supplier<Roster> {
  private static final System.Logger LOG = System.getLogger(KnownRoster.class.getName());

  private final NodeContext context;
  private final RosterFiles files;
  private final AddressEdits edits;
  private final FormerRosters former;
  private final VoterSearch search;
  private final PeerReleases releases;
  private final RosterHistory history = new RosterHistory();
  private final AtomicLong nextRefreshNanos = new AtomicLong(System.nanoTime());
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private volatile Roster roster;
  private volatile boolean unsaved;

  public KnownRoster(NodeContext context) {
    this.context = context;
    search = new VoterSearch(context);
    releases = new PeerReleases(context);
    files = new RosterFiles(context);
    former = new FormerRosters(context);
    roster = Roster.founding(context.founders());
    Optional<Roster> saved = files.fromDataFolder();
    edits = new AddressEdits(context, saved);
    tellTransport();
    saved.ifPresent(this::use);
    files.newestSpare().filter(spare -> spare.version() > roster.version()).ifPresent(this::use);
    unsaved = saved.filter(it -> it.version() < roster.version()).isPresent();
    NodeCalls.NEWER_ROSTER.serve(context.transport(), (asker, known) -> tell(asker, known, null));
    NodeCalls.ROSTER_CHANGES.serve(
        context.transport(), (asker, known) -> tell(asker, known.version(), known.digest()));
  }

  /** The run log's own word, which holds even if the asker has seen a higher version. */
  public static RosterNews confirmedNews(
      Roster roster, RosterHistory history, String asker, NodeCalls.Hello hello) {
    return roster.version() > 0 && roster.version() != hello.rosterVersion()
        ? news(roster, history, asker, 0, hello.rosterDigest())
        : news(roster, history, asker, hello.rosterVersion(), hello.rosterDigest());
  }

  private static RosterNews news(
      Roster roster,
      RosterHistory history,
      String asker,
      long knownVersion,
      @Nullable Long digest) {
    return roster.version() <= knownVersion
        ? new RosterNews(null, null)
        : history
            .since(digest, asker, roster)
            .map(delta -> new RosterNews(null, delta))
            .orElseGet(() -> new RosterNews(roster.shownTo(asker), null));
  }

  @Override
  public Roster get() {
    return roster;
  }

  /** The roster is one that {@link #get} has returned. */
  public NodeCalls.Hello hello(Roster known, @Nullable Long written) {
    return new NodeCalls.Hello(
        known.version(),
        Release.THIS,
        written,
        RosterHistory.digestToAskBy(known),
        false,
        showsLostUpgrade(known));
  }

  private boolean showsLostUpgrade(Roster known) {
    return known.clusterVersion() < Release.FOURTH_VERSION && former.anyHasAnEpoch();
  }

  /** The founding members say nothing of those who joined later. */
  public boolean excludesThisOffice() {
    Roster known = roster;
    return known.version() > 0 && !known.hasMember(context.office());
  }

  public NearjoinException outsider() {
    return new NearjoinException(
        ErrorCode.NOT_ALLOWED,
        context.office()
            + (context.hub()
                ? " is not a member."
                : " is not a member, so no run would see its records.")
            + " Join it first.");
  }

  /** Present if this node runs as an office and the roster has it as a hub, or the reverse. */
  public Optional<NearjoinException> wrongKind() {
    return Optional.ofNullable(roster.members().get(context.office()))
        .filter(member -> member.hub() != context.hub())
        .map(
            member ->
                new NearjoinException(
                    ErrorCode.NOT_ALLOWED,
                    "%s is %s of the cluster. Set 'hub' to %s in its node.json, and restart it."
                        .formatted(
                            member.office(), member.hub() ? "a hub" : "an office", member.hub())));
  }

  public AddressEdits edits() {
    return edits;
  }

  public FormerRosters former() {
    return former;
  }

  /**
   * Takes the run log's roster. For a member, the answer is from after the log has taken in all
   * {@link FormerRosters}.
   */
  public NodeCalls.CheckIn checkIn(AnyVoter voters, @Nullable Long written)
      throws InterruptedException {
    NodeCalls.CheckIn answer = askAndAdopt(voters, written);
    if (showsLostUpgrade(roster)) {
      // That answer may have been the first sign of it.
      answer = askAndAdopt(voters, written);
    }
    while (!former.isEmpty() && roster.clusterVersion() >= Release.FOURTH_VERSION) {
      former.handIn(voters, answer.member(), () -> askAndAdopt(voters, written));
      if (!answer.member()) {
        break;
      }
      answer = askAndAdopt(voters, written);
    }
    return answer;
  }

  private NodeCalls.CheckIn askAndAdopt(AnyVoter voters, @Nullable Long written)
      throws InterruptedException {
    Roster known = roster;
    NodeCalls.CheckIn answer = voters.askEachOnce(NodeCalls.CHECK_IN, hello(known, written));
    adoptConfirmed(answer.news(), known);
    return answer;
  }

  /**
   * Runs the action when the voters may have lost their log. They call no member that they have
   * forgotten, so a broken connection is the only sign that such a member gets.
   */
  public void onDoubt(Runnable checkInSoon) {
    context
        .peers()
        .onDisconnect(
            peer -> {
              if (roster.hasVoter(peer) && !roster.hasVoter(context.office())) {
                checkInSoon.run();
              }
            });
    onChange(
        () -> {
          if (!former.isEmpty()) {
            checkInSoon.run();
          }
        });
  }

  /** Present if this node was put back on a release that the cluster has left behind. */
  public Optional<String> whyOutdated() {
    return roster.clusterVersion() > Release.THIS.version()
        ? Optional.of(Release.THIS.whyOutdated(context.office()))
        : Optional.empty();
  }

  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /** Whether this disk has ever been part of the cluster. */
  public boolean isSaved() {
    return files.isInDataFolder();
  }

  public synchronized void save() {
    former.save();
    files.save(roster);
    unsaved = false;
  }

  /** Also for a roster that an earlier release saved, or a mirror that was replaced. */
  public synchronized void saveSpares() {
    files.saveSpares(roster);
  }

  /** Throws unless the disk holds the newest roster. Only then does this node count as told. */
  public void requireSaved() {
    if (unsaved) {
      save();
    }
  }

  /** Version 0 is never sent, so a node cannot go back to it. */
  public boolean differsFrom(long loggedVersion) {
    return loggedVersion > 0 && loggedVersion != roster.version();
  }

  public synchronized void adopt(Roster offered) {
    if (offered.version() > roster.version()) {
      replaceBy(offered);
    }
  }

  /**
   * Takes a roster that a quorum has confirmed. A lower version means that the run log has gone
   * back, and this node must too, or it would ignore every change until the log has caught up.
   *
   * @param askedWith the one that this node had when it asked
   */
  private synchronized void adoptConfirmed(RosterNews news, Roster askedWith) {
    Roster confirmed = news.after(askedWith).orElse(null);
    if (confirmed != null
        && (roster.version() == askedWith.version() || confirmed.version() > roster.version())) {
      replaceBy(confirmed);
    }
  }

  /**
   * Asks the voters that it knows. One that no longer votes knows its successor. If all have left
   * the cluster or are silent, another member may know.
   */
  public void refresh() throws InterruptedException {
    refresh(Set.of());
  }

  /** Only while no voter answers is another member's word taken, or its key could make voters. */
  private void refresh(Set<String> likely) throws InterruptedException {
    List<String> others = new ArrayList<>(roster.voters());
    boolean isVoter = others.remove(context.office());
    // Writes may be waiting, so a paused voter is not. Its answer is still taken if it comes.
    boolean answered =
        !Parallel.askEachUntilAnswered(others, context.timing().pause(), this::adoptNewer)
            .answers()
            .isEmpty();
    if (answered || (isVoter && (others.isEmpty() || roster.version() == 0))) {
      search.reset();
    } else {
      Set<String> asked = search.next(roster);
      asked.addAll(likely);
      refreshFrom(asked);
    }
  }

  /** In the background, and seldom. A voter has its own log. */
  public void refreshSoon() {
    long now = System.nanoTime();
    long due = nextRefreshNanos.get();
    if (!roster.hasVoter(context.office())
        && now - due >= 0
        && nextRefreshNanos.compareAndSet(due, now + context.timing().leaderWait().toNanos())) {
      Thread.startVirtualThread(
          () -> {
            try {
              refresh();
            } catch (InterruptedException _) {
              // The next failure tries again.
            }
          });
    }
  }

  /** Takes each answer as it comes, and returns whether there was any. */
  public boolean refreshFrom(Collection<String> members) throws InterruptedException {
    return !Parallel.askEach(members, this::adoptNewer).answers().isEmpty();
  }

  private RosterNews adoptNewer(String member) throws InterruptedException {
    Roster known = roster;
    Long digest = RosterHistory.digestToAskBy(known);
    RosterNews news =
        digest == null
            ? askForNewer(member)
            : NodeCalls.ROSTER_CHANGES.ask(
                context.transport(),
                member,
                new NodeCalls.KnownMembers(known.version(), digest),
                context.timing().briefPatience());
    news.after(known).ifPresent(this::adopt);
    return news;
  }

  /** Adopts none of the answers. */
  public Map<String, RosterNews> askForNewer(Collection<String> members, Duration quiet)
      throws InterruptedException {
    return Parallel.askEachUntilQuiet(members, quiet, this::askForNewer).answers();
  }

  public RosterNews askForNewer(String member) throws InterruptedException {
    return NodeCalls.NEWER_ROSTER.ask(
        context.transport(), member, roster.version(), context.timing().briefPatience());
  }

  public void requireVoter(String caller) throws InterruptedException {
    if (!roster.hasVoter(caller)) {
      // All the voters may have been replaced while this node was away.
      refresh(roster.hasMember(caller) ? Set.of(caller) : Set.of());
    }
    if (!roster.hasVoter(caller)) {
      throw new NearjoinException(
          ErrorCode.NOT_LEADER, context.office() + " does not know " + caller + " as a voter.");
    }
    requireSupported(caller);
  }

  /**
   * See {@link PeerReleases}. A roster from the founding file says nothing of the cluster's
   * version.
   */
  void requireSupported(String peer) throws InterruptedException {
    if (roster.clusterVersion() < Release.SECOND_VERSION && isSaved()) {
      releases.require(peer);
    }
  }

  /** The refusal may pass: the office may have joined while this node was cut off. */
  public void requireMember(String office) throws InterruptedException {
    Optional<String> outdated = whyOutdated();
    if (outdated.isPresent()) {
      throw new NearjoinException(ErrorCode.NOT_READY, outdated.get());
    }
    if (!roster.hasMember(office)) {
      refresh();
    }
    if (!roster.hasMember(office)) {
      throw new NearjoinException(
          ErrorCode.NOT_READY, context.office() + " does not know " + office + " as a member.");
    }
  }

  /** An outsider tells nothing, or a member would take its part of the roster for the whole. */
  private RosterNews tell(String asker, long knownVersion, @Nullable Long digest) {
    Roster known = roster;
    if (!known.hasMember(context.office())) {
      throw new NearjoinException(ErrorCode.NOT_READY, context.office() + " is not a member.");
    }
    return news(known, history, asker, knownVersion, digest);
  }

  /** It holds at once, even on a full disk. */
  private void replaceBy(Roster other) {
    if (other.isRivalOf(roster)) {
      return;
    }
    boolean follows =
        other.epoch() == roster.epoch()
            && (other.version() >= roster.version() || roster.epoch() == 0);
    if (!follows && roster.version() > 0 && roster.hasMember(context.office())) {
      // First, so that whoever sees the new roster sees this too.
      former.add(roster);
    }
    use(other);
    unsaved = true;
    listeners.forEach(Runnable::run);
    try {
      save();
    } catch (NearjoinException e) {
      LOG.log(Level.WARNING, "{0} The roster is saved later.", e.getMessage());
    }
  }

  /** Version 0 always comes from the configuration, where an operator may have mended it. */
  private void use(Roster newer) {
    if (newer.version() > 0) {
      edits.settle(roster, newer);
      roster = newer;
      history.see(newer);
      tellTransport();
    }
  }

  public synchronized void tellTransport() {
    for (Member member : roster.members().values()) {
      List<Address> addresses = edits.addressesOf(member).stream().map(Address::parse).toList();
      context.peers().put(member.office(), addresses.getFirst(), addresses.getLast());
    }
    context.peers().setNeighbours(roster.neighboursOf(context.office()));
    context.peers().revoke(roster.revoked());
  }
}
