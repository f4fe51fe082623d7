package nearjoin.server.node.credentials;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.CredentialTable;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Retry;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialNotice;
import nearjoin.config.access.HashedCredential;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.AnyVoter;
import nearjoin.server.node.membership.KnownRoster;
import nearjoin.server.node.voter.VoterLifecycle;
import org.jspecify.annotations.Nullable;

/**
 * Checks secrets against the cluster's credentials. A voter that has caught up reads its run log.
 * Any other node goes by a copy, so that an office which is cut off still knows its callers. Both
 * end with the {@link CredentialLease}.
 *
 * <p>Voters announce each change. In case one was missed, the copy is fetched again when a contact
 * with a voter shows that it differs, when it is in use and old, and when it lacks a secret.
 */
public final class CredentialCopy {
  private static final System.Logger LOG = System.getLogger(CredentialCopy.class.getName());
  private static final Duration LONGEST_AGE = Duration.ofHours(1);
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(3);

  /** Anyone can show a wrong secret, and each waiting request holds memory. */
  private final Semaphore unknownWaiting = new Semaphore(32);

  private final NodeContext context;
  private final KnownRoster roster;
  private final AnyVoter voters;
  private final VoterLifecycle voter;
  private final SavedCredentials saved;
  private final CredentialLease lease;
  private volatile Instant confirmedAt = Instant.EPOCH;
  private volatile boolean differs;
  private volatile boolean cutOff;
  private @Nullable Check latest;

  /** A fetch in the background. Requests share one for as long as it has not begun. */
  private static final class Check {
    final long askedNanos = System.nanoTime();
    final CountDownLatch ended = new CountDownLatch(1);
    long beginsNanos;
    volatile boolean succeeded;

    boolean await(long sinceNanos) throws InterruptedException {
      long left = sinceNanos + LONGEST_WAIT.toNanos() - System.nanoTime();
      return ended.await(left, TimeUnit.NANOSECONDS) && succeeded;
    }
  }

  public CredentialCopy(
      NodeContext context, KnownRoster roster, AnyVoter voters, VoterLifecycle voter) {
    this.context = context;
    this.roster = roster;
    this.voters = voters;
    this.voter = voter;
    saved = new SavedCredentials(context);
    lease = new CredentialLease(context);
  }

  Optional<Credential> holderOf(String secret) throws InterruptedException {
    if (knownHolderOf(secret).isEmpty()) {
      boolean checked = awaitNewCheck();
      Optional<Credential> holder = knownHolderOf(secret);
      if (holder.isEmpty() && !checked) {
        throw new NearjoinException(
            ErrorCode.NOT_READY,
            context.office() + " does not know the credential, and cannot ask the voters now.");
      }
      return holder;
    }
    awaitCheckIfInDoubt();
    lease.require();
    return knownHolderOf(secret);
  }

  Optional<Credential> confirmedHolderOf(String secret) throws InterruptedException {
    Retry.untilLed(context.timing(), this::fetch);
    return knownHolderOf(secret);
  }

  /** An outsider hears of no revocation, so it obeys none of the cluster's credentials. */
  Optional<Credential> knownHolderOf(String secret) {
    Optional<Credential> holder = HashedCredential.holderOf(secret, current());
    if (holder.isPresent() && roster.excludesThisOffice()) {
      throw roster.outsider();
    }
    return holder;
  }

  List<HashedCredential> current() {
    return restoredLog().map(CredentialCopy::allIn).orElseGet(saved::get);
  }

  public NodeCalls.CredentialNotices notices(List<HashedCredential> inFile) {
    Instant now = context.clock().instant();
    boolean upgrading = !CredentialTable.holdsGrants(roster.get());
    return new NodeCalls.CredentialNotices(
        CredentialNotice.among(inFile, now, upgrading),
        restoredLog().map(log -> CredentialNotice.among(allIn(log), now, upgrading)).orElse(null));
  }

  public int tag() {
    return saved.tag();
  }

  /**
   * Takes what a voter says of this office's share. Requests wait for the fetch that may follow.
   *
   * @param tag null if the contact does not show it
   */
  public synchronized void compare(@Nullable Integer tag) {
    if (tag == null || tag != saved.tag()) {
      differs = true;
      var _ = newCheck();
    }
  }

  /**
   * Briefly, and counted from the check's start, so that an office which is cut off seldom waits.
   */
  void awaitCheckIfInDoubt() throws InterruptedException {
    if (lease.hasEnded()
        || (voter.caughtUpLog().isEmpty() && (differs || isOlderThan(LONGEST_AGE)))) {
      Check check = recentCheck();
      boolean _ = check.await(check.askedNanos);
    }
  }

  /** An office that is cut off waits once. After that, it keeps trying in the background. */
  void awaitCheckUnlessCutOff() throws InterruptedException {
    if (voter.caughtUpLog().isEmpty() && !cutOff && isOlderThan(context.timing().patience())) {
      Check check = recentCheck();
      cutOff = !check.await(check.askedNanos);
    }
  }

  /**
   * Like {@link #compare}, for an answer that a quorum has confirmed. Writes may begin after it.
   */
  public void compareConfirmed(@Nullable Integer tag) throws InterruptedException {
    if (tag != null && tag == saved.tag()) {
      noteConfirmed(context.clock().instant());
    } else {
      compare(tag);
      awaitCheckIfInDoubt();
    }
  }

  /** Comes before a roster that a voter has sent is adopted. */
  public void checkUnlessNext(Roster offered) {
    if (offered.version() != roster.get().version() + 1 || roster.excludesThisOffice()) {
      // It may have missed its own retirement, and with it revocations that went only to members.
      compare(null);
    }
  }

  /** For a contact with a voter that does not show the share. */
  public void checkUnlessJustDone() {
    if (voter.caughtUpLog().isEmpty() && isOlderThan(context.timing().patience())) {
      compare(null);
    }
  }

  /** Returns once the disk holds every change that was made before this call. */
  void update() throws InterruptedException {
    var _ = fetch();
    saved.save();
    lease.save();
  }

  /** Repeats what has failed, and keeps a voter's copy for its next start. */
  public void catchUp() {
    long ticket = saved.ticket();
    restoredLog().ifPresent(log -> saved.take(ticket, allIn(log)));
    if ((differs || cutOff || (lease.isDue() && !saved.get().isEmpty()))
        && !roster.excludesThisOffice()) {
      var _ = recentCheck();
    }
    saved.save();
    if (!saved.get().isEmpty()) {
      lease.save();
    }
  }

  private Nothing fetch() throws InterruptedException {
    long ticket = saved.ticket();
    List<HashedCredential> known = saved.get();
    Instant asked = context.clock().instant();
    List<HashedCredential> share =
        roster.get().hasVoter(context.office())
            ? voter
                .require()
                .log()
                .readConfirmed(state -> state.requireRestored().credentials().all())
            : voters
                .askEachOnce(
                    CredentialCalls.FETCH, new CredentialCalls.Fetch(CredentialTable.digest(known)))
                .credentials();
    saved.take(ticket, share == null ? known : share);
    noteConfirmed(asked);
    return Nothing.NOTHING;
  }

  /** One voter has shown the same share. It may be cut off too, so that renews no lease. */
  public void noteSame() {
    confirmedAt = context.clock().instant();
    cutOff = false;
  }

  private void noteConfirmed(Instant at) {
    lease.renew(at);
    confirmedAt = at;
    cutOff = false;
  }

  private boolean awaitNewCheck() throws InterruptedException {
    if (!unknownWaiting.tryAcquire()) {
      return false;
    }
    try {
      return newCheck().await(System.nanoTime());
    } finally {
      unknownWaiting.release();
    }
  }

  /** One that begins after this call. They are a pause apart, which bounds what strangers cost. */
  private synchronized Check newCheck() {
    long now = System.nanoTime();
    if (latest == null || now - latest.beginsNanos >= 0) {
      long pause = context.timing().pause().toNanos();
      Check check = new Check();
      check.beginsNanos =
          now + (latest == null ? 0 : Math.max(0, latest.beginsNanos + pause - now));
      latest = check;
      Thread.startVirtualThread(() -> run(check));
    }
    return latest;
  }

  private synchronized Check recentCheck() {
    return latest != null
            && (latest.ended.getCount() > 0
                || (!latest.succeeded
                    && System.nanoTime() - latest.askedNanos
                        < context.timing().election().toNanos()))
        ? latest
        : newCheck();
  }

  private void run(Check check) {
    try {
      Thread.sleep(Duration.ofNanos(check.beginsNanos - System.nanoTime()));
      var _ = fetch();
      check.succeeded = true;
      noteSuccess(check);
      saved.save();
    } catch (NearjoinException | InterruptedException e) {
      LOG.log(Level.DEBUG, "The credentials could not be checked or saved: {0}", e);
    } finally {
      check.ended.countDown();
    }
  }

  /** A later check may be there because of a later change. */
  private synchronized void noteSuccess(Check check) {
    if (check.equals(latest)) {
      differs = false;
    }
  }

  /** A log that awaits its backup has no credentials yet, and the saved copy is the better one. */
  private Optional<RunLog> restoredLog() {
    return voter.caughtUpLog().filter(log -> log.read(LogState::whyAwaitingRestore).isEmpty());
  }

  private static List<HashedCredential> allIn(RunLog log) {
    return log.read(state -> state.credentials().all());
  }

  private boolean isOlderThan(Duration age) {
    return CredentialLease.differ(confirmedAt, context.clock().instant(), age);
  }
}
