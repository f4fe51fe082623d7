package nearjoin.server.node;

import java.lang.System.Logger.Level;
import java.util.Collection;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Address;
import nearjoin.server.node.NodeCalls.RosterNews;
import org.jspecify.annotations.Nullable;

/** The newest roster that this node has seen. It feeds the transport, and outlasts a restart. */
final class KnownRoster implements Supplier<Roster> {
  private static final System.Logger LOG = System.getLogger(KnownRoster.class.getName());

  private final NodeContext context;
  private final SealedFile file;
  private final AddressEdits edits;
  private volatile Roster roster;
  private volatile Runnable onChange = () -> {};
  private volatile boolean unsaved;

  KnownRoster(NodeContext context) {
    this.context = context;
    file = new SealedFile(context.disk(), context.rosterFile(), new FileFormat("roster", 1));
    roster = Roster.founding(context.founders());
    Optional<Roster> saved = saved();
    edits = new AddressEdits(context, saved);
    tellTransport();
    saved.ifPresent(this::use);
    NodeCalls.NEWER_ROSTER.serve(context.transport(), this::tell);
  }

  static RosterNews news(Roster roster, String asker, long knownVersion) {
    return new RosterNews(roster.version() > knownVersion ? roster.shownTo(asker) : null);
  }

  @Override
  public Roster get() {
    return roster;
  }

  NodeCalls.Hello hello(@Nullable Long written) {
    return new NodeCalls.Hello(roster.version(), Release.THIS, written);
  }

  /** The founding members say nothing of those who joined later. */
  boolean excludesThisOffice() {
    Roster known = roster;
    return known.version() > 0 && !known.hasMember(context.office());
  }

  NearjoinException outsider() {
    return new NearjoinException(
        ErrorCode.NOT_ALLOWED,
        context.office() + " is not a member, so no run would see its records. Join it first.");
  }

  AddressEdits edits() {
    return edits;
  }

  /** Present if this node was put back on a release that the cluster has left behind. */
  Optional<String> whyOutdated() {
    return roster.clusterVersion() > Release.THIS.version()
        ? Optional.of(
            "%s runs release %s, and every node has had a later one. Upgrade it."
                .formatted(context.office(), Release.THIS.name()))
        : Optional.empty();
  }

  void onChange(Runnable listener) {
    onChange = listener;
  }

  /** Whether this disk has ever been part of the cluster. */
  boolean isSaved() {
    return file.exists();
  }

  synchronized void save() {
    file.write(ControlCodec.encode(roster));
    unsaved = false;
  }

  /** Throws unless the disk holds the newest roster. Only then does this node count as told. */
  void requireSaved() {
    if (unsaved) {
      save();
    }
  }

  /** It holds at once, even on a full disk. */
  synchronized void adopt(Roster offered) {
    if (offered.version() > roster.version()) {
      use(offered);
      unsaved = true;
      onChange.run();
      try {
        save();
      } catch (NearjoinException e) {
        LOG.log(Level.WARNING, "{0} The roster is saved later.", e.getMessage());
      }
    }
  }

  void adopt(RosterNews news) {
    Optional.ofNullable(news.roster()).ifPresent(this::adopt);
  }

  /** Asks the voters that it knows. One that no longer votes knows its successor. */
  void refresh() throws InterruptedException {
    refreshFrom(roster.voters());
  }

  void refreshFrom(Collection<String> voters) throws InterruptedException {
    Parallel.askEach(
            voters,
            voter ->
                NodeCalls.NEWER_ROSTER.ask(
                    context.transport(), voter, roster.version(), context.timing().briefPatience()))
        .answers()
        .values()
        .forEach(this::adopt);
  }

  void requireVoter(String caller) throws InterruptedException {
    if (!holdsNowOrAfterRefresh(known -> known.hasVoter(caller))) {
      throw new NearjoinException(
          ErrorCode.NOT_LEADER, context.office() + " does not know " + caller + " as a voter.");
    }
  }

  /** The refusal may pass: the office may have joined while this node was cut off. */
  void requireMember(String office) throws InterruptedException {
    Optional<String> outdated = whyOutdated();
    if (outdated.isPresent()) {
      throw new NearjoinException(ErrorCode.NOT_READY, outdated.get());
    } else if (!holdsNowOrAfterRefresh(known -> known.hasMember(office))) {
      throw new NearjoinException(
          ErrorCode.NOT_READY, context.office() + " does not know " + office + " as a member.");
    }
  }

  private boolean holdsNowOrAfterRefresh(Predicate<Roster> claim) throws InterruptedException {
    if (!claim.test(roster)) {
      refresh();
    }
    return claim.test(roster);
  }

  /** An outsider tells nothing, or a member would take its part of the roster for the whole. */
  private RosterNews tell(String asker, long knownVersion) {
    Roster known = roster;
    return known.hasMember(context.office())
        ? news(known, asker, knownVersion)
        : new RosterNews(null);
  }

  private Optional<Roster> saved() {
    try {
      return isSaved()
          ? Optional.of(ControlCodec.decode(file.read(), Roster.class))
          : Optional.empty();
    } catch (NearjoinException e) {
      LOG.log(Level.WARNING, "{0} The voters will send the roster again.", e.getMessage());
      return Optional.empty();
    }
  }

  /** Version 0 always comes from the configuration, where an operator may have mended it. */
  private void use(Roster newer) {
    if (newer.version() > 0) {
      edits.settle(roster, newer);
      roster = newer;
      tellTransport();
    }
  }

  private void tellTransport() {
    roster
        .members()
        .forEach(
            (office, member) ->
                context
                    .peers()
                    .put(office, Address.parse(edits.editOf(member).orElse(member).address())));
    context.peers().revoke(roster.revoked());
  }
}
