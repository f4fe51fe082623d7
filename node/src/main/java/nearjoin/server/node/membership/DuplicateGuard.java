package nearjoin.server.node.membership;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Roster;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.AddressState.Event;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether another process claims this office, as a cloned machine would. {@link
 * AddressState} has the states and their transitions.
 *
 * <p>An office is the process at its address in the roster, since that is where runs ask. At its
 * start a node has another, the observer, call that address. If someone else answers, this node is
 * the duplicate. It then takes no writes, which no run would see, and does not vote. It goes on
 * asking, so that the real office can name it in its status, and in case the address changes. A
 * node takes none either once an observer has found nobody at the address, since the office may be
 * down and this its copy. While no observer answers, it takes them only on its {@link HomeMachine}.
 *
 * <p>The office may also be given to another machine while this one hangs or is cut off. So the
 * node asks again when the roster has another address for it, and now and then while it writes.
 */
public final class DuplicateGuard implements AutoCloseable {
  /**
   * Asks the observer. Both answer whether the claimant is the process at the office's address. The
   * observer throws {@code NOT_FOUND} if nobody answers there.
   */
  public static final Call<Claim, Boolean> OBSERVE =
      new Call<>(Route.toAnyProcess(37, "members"), Claim.class, Boolean.class);

  public static final Call<Claim, Boolean> IDENTIFY =
      new Call<>(38, "members", Claim.class, Boolean.class);

  /** How many of a duplicate's claims must fail to come before it counts as stopped. */
  private static final int MISSED_CLAIMS = 3;

  /** These are for a copy of a running machine's memory, which does not check in. */
  private static final int PATIENCES_BETWEEN_RARE_CHECKS = 10;

  private final NodeContext context;
  private final KnownRoster roster;
  private final HomeMachine home;
  private final Strays strays;
  private final OwnClaims claims = new OwnClaims();
  private final CountDownLatch firstTry = new CountDownLatch(1);
  private final BackgroundTask task;
  private volatile AddressState state = AddressState.UNCONFIRMED;
  private volatile boolean hasBeenAnswered;
  private volatile @Nullable Sighting sighting;
  private volatile Runnable onTakeover = () -> {};

  /** The address that the state is about. Empty until the office is a member. */
  private volatile Optional<String> knownAddress;

  private Check lastCheck;
  private boolean hasCalled;
  private volatile Instant lastWanted = Instant.EPOCH;
  private int failedAsks;
  private volatile CountDownLatch nextAnswer = new CountDownLatch(1);

  /**
   * A process that says it is this office.
   *
   * @param process one of its {@link OwnClaims}
   * @param whereabouts given once the claimant knows that it is not at the address. Until then the
   *     claim may be a late one, of a process that has since been restarted
   */
  public record Claim(
      @JsonProperty("process") long process,
      @JsonProperty("whereabouts") @Nullable String whereabouts) {}

  private record Check(Instant at, long atNanos, CountDownLatch answer) {
    /** The wait counts from when the check began, which may have been for another caller. */
    void await(Duration wait) throws InterruptedException {
      var _ = answer.await(wait.toNanos() - (System.nanoTime() - atNanos), TimeUnit.NANOSECONDS);
    }
  }

  private record Sighting(String whereabouts, long atNanos) {}

  public DuplicateGuard(
      NodeContext context,
      KnownRoster roster,
      HomeMachine home,
      Strays strays,
      Transport forMembers) {
    this.strays = strays;
    this.home = home;
    this.context = context;
    this.roster = roster;
    knownAddress = address();
    lastCheck = new Check(context.clock().instant(), System.nanoTime(), new CountDownLatch(0));
    IDENTIFY.serve(forMembers, (_, claim) -> identify(claim));
    OBSERVE.serve(forMembers, this::observe);
    task =
        new BackgroundTask(context.office() + " checks its address", context.timing(), this::check);
    roster.onChange(this::followAddress);
    task.start();
  }

  /** It runs when this process, having stood aside, is reached at the office's address. */
  public void onTakeover(Runnable action) {
    onTakeover = action;
  }

  /** Throws if it is not yet known whether this is a duplicate, and the observer cannot tell. */
  void checkUnlessKnown(String observer) throws InterruptedException {
    if (!hasBeenAnswered) {
      ask(observer);
    }
  }

  /**
   * Throws unless the observer finds this process at the office's address. If it finds nobody, that
   * may be its own fault, and changes no state.
   */
  public void requireFoundBy(String observer) throws InterruptedException {
    Optional<String> address = address();
    if (!OBSERVE.ask(
        context.transport(),
        observer,
        new Claim(claims.next(), null),
        context.timing().briefPatience())) {
      noteAnswer(address, false);
      throw new NearjoinException(
          ErrorCode.NOT_READY, observer + " finds another process at this office's address.");
    }
  }

  /** For an office that a voter has answered, so that a first try in vain no longer excuses it. */
  public void tryAgainIfUnanswered() throws InterruptedException {
    if (isUnanswered()) {
      try {
        askObservers();
      } catch (NearjoinException _) {
        // It goes on trying in the background, and takes no writes meanwhile.
      }
    }
  }

  /** Whether other voters have been asked, and none has answered. */
  public boolean isUnanswered() {
    Roster known = roster.get();
    return hasTried()
        && state == AddressState.UNCONFIRMED
        && known.hasMember(context.office())
        && !known.voters().equals(List.of(context.office()));
  }

  /** An office that is cut off must go on working, so only the first try is waited for. */
  public void awaitFirstTry(Duration limit) throws InterruptedException {
    var _ = firstTry.await(limit.toNanos(), TimeUnit.NANOSECONDS);
  }

  /**
   * Comes before a position is lodged, which would count against the real office's records. Only a
   * process that has been idle or paused waits for the answer, so that steady writes never stall.
   */
  public void checkAgainIfDue(Duration wait) throws InterruptedException {
    Instant now = context.clock().instant();
    boolean wasIdle =
        Duration.between(lastWanted, now).abs().compareTo(context.timing().patience()) > 0;
    Check check = beginCheckIfDue(wasIdle);
    if (wasIdle) {
      check.await(wait);
    }
    lastWanted = now;
  }

  /**
   * A witness takes no more datagrams from this process once another has checked in as the office.
   * So while all reports go that way, a check, which costs as much as five writes, is seldom due.
   */
  public synchronized void noteReportByCall() {
    hasCalled = true;
  }

  private synchronized Check beginCheckIfDue(boolean wasIdle) {
    Instant now = context.clock().instant();
    Duration gap = Duration.between(lastCheck.at(), now).abs();
    int patiences = hasCalled || wasIdle ? 1 : PATIENCES_BETWEEN_RARE_CHECKS;
    if (gap.compareTo(context.timing().patience().multipliedBy(patiences)) > 0) {
      hasCalled = false;
      lastCheck = new Check(now, System.nanoTime(), nextAnswer);
      task.wake();
    }
    return lastCheck;
  }

  /** Gives the check of a new address a moment. */
  public void awaitCheckOfMove(Duration limit) throws InterruptedException {
    CountDownLatch answer = nextAnswer;
    if (state() == AddressState.MOVED) {
      var _ = answer.await(limit.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  public boolean hasTried() {
    return firstTry.getCount() == 0;
  }

  /** Why this process must stand aside, if it is the duplicate. */
  public Optional<NearjoinException> refusal() {
    if (state != AddressState.DUPLICATE) {
      return Optional.empty();
    }
    return Optional.of(
        new NearjoinException(
            ErrorCode.NOT_ALLOWED,
            ("Another process answers as %s at the office's address, so no run would see this one's"
                    + " records. Stop this one. If the office has moved here, stop the other and give"
                    + " 'nearjoin office join' the new address.")
                .formatted(context.office())));
  }

  /** Why this process may be a duplicate, although no other has answered. */
  public Optional<NearjoinException> doubt() {
    String why =
        switch (state()) {
          case CONFIRMED, DUPLICATE -> null;
          case UNREACHED ->
              ("The other nodes answer, but find nobody at %s's address, so no run would see this"
                      + " process's records. It takes writes once one has reached it there. If it"
                      + " has moved, give 'nearjoin office join' the new address.")
                  .formatted(context.office());
          case MOVED ->
              "%s has the new address %s. This process takes writes once another node has reached it there."
                  .formatted(context.office(), address().orElse(""));
          case UNCONFIRMED ->
              home.isHere()
                  ? null
                  : ("%s's records may be a copy from another machine or folder. It takes writes once"
                          + " another node has reached it at the office's address. If it has moved,"
                          + " give 'nearjoin office join' the new address.")
                      .formatted(context.office());
        };
    return Optional.ofNullable(why).map(it -> new NearjoinException(ErrorCode.NOT_READY, it));
  }

  /** Names a duplicate of this process, while there is one. */
  public Optional<String> problem() {
    long memoryNanos = context.timing().patience().multipliedBy(MISSED_CLAIMS).toNanos();
    return Optional.ofNullable(sighting)
        .filter(last -> System.nanoTime() - last.atNanos() < memoryNanos)
        .map(
            last ->
                "A second process claims to be %s: %s. It takes no writes and no part in runs. Stop it."
                    .formatted(context.office(), last.whereabouts()));
  }

  @Override
  public void close() {
    task.close();
  }

  private boolean observe(String office, Claim claim) throws InterruptedException {
    for (boolean first = true; ; first = false) {
      try {
        return IDENTIFY.ask(context.transport(), office, claim, context.timing().briefPatience());
      } catch (NearjoinException e) {
        if (e.code() != ErrorCode.UNREACHABLE) {
          throw e;
        } else if (first) {
          // The call may have met a connection from before the office's restart.
          continue;
        } else if (claim.whereabouts() != null) {
          strays.note(
              office,
              "A process claims to be %s, but is not at its address: %s. It takes no writes. Stop it, or give 'nearjoin office join' its address."
                  .formatted(office, claim.whereabouts()));
        }
        throw new NearjoinException(ErrorCode.NOT_FOUND, String.valueOf(e.getMessage()), e);
      }
    }
  }

  private boolean identify(Claim claim) {
    boolean own = claims.includes(claim.process());
    if (!own && claim.whereabouts() != null) {
      sighting = new Sighting(claim.whereabouts(), System.nanoTime());
    }
    return own;
  }

  private boolean check() throws InterruptedException {
    if (!roster.get().hasMember(context.office())) {
      // It has no address yet, and takes no writes either.
      firstTry.countDown();
      return false;
    }
    AddressState before = state;
    try {
      askObservers();
    } finally {
      firstTry.countDown();
    }
    if (before == AddressState.DUPLICATE && state == before) {
      Thread.sleep(context.timing().patience());
    }
    return state() == AddressState.CONFIRMED;
  }

  private void askObservers() throws InterruptedException {
    List<String> observers = observers();
    if (observers.isEmpty()) {
      // An only office has nobody to disagree with.
      noteAnswer(address(), state != AddressState.DUPLICATE);
      return;
    }
    AnyVoter.Question<Boolean> question =
        observer -> {
          ask(observer);
          return true;
        };
    int passedOver = observers.size();
    try {
      Duration delay = context.timing().witnessWait();
      passedOver = observers.indexOf(AnyVoter.firstAnswer(observers, question, delay).getKey());
    } finally {
      failedAsks += passedOver;
    }
  }

  private void ask(String observer) throws InterruptedException {
    Optional<String> address = address();
    Claim claim = new Claim(claims.next(), state.isElsewhere() ? whereabouts() : null);
    try {
      noteAnswer(
          address,
          OBSERVE.ask(context.transport(), observer, claim, context.timing().briefPatience()));
    } catch (NearjoinException e) {
      if (e.code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      noteNobodyThere();
      throw new NearjoinException(ErrorCode.UNREACHABLE, observer + " says: " + e.getMessage(), e);
    }
  }

  private synchronized void noteNobodyThere() {
    state = state().on(Event.NOBODY_ANSWERS);
    endWaits();
  }

  /** {@code asked} is the office's address at the time of the question. */
  private synchronized void noteAnswer(Optional<String> asked, boolean isThisProcess) {
    AddressState next = state().on(isThisProcess ? Event.THIS_ANSWERS : Event.OTHER_ANSWERS);
    if (asked.isPresent() && !asked.equals(knownAddress)) {
      next = next.on(Event.ADDRESS_CHANGES);
    }
    if (next == AddressState.CONFIRMED) {
      home.confirm();
    } else {
      home.leave();
    }
    if (next == AddressState.CONFIRMED && state.isElsewhere()) {
      onTakeover.run();
    }
    state = next;
    hasBeenAnswered = true;
    endWaits();
  }

  /** It follows the roster at once, which may change a moment before its listeners hear. */
  private AddressState state() {
    Optional<String> address = address();
    if (address.isPresent() && !address.equals(knownAddress)) {
      followAddress();
    }
    return state;
  }

  private synchronized void followAddress() {
    Optional<String> address = address();
    if (address.isEmpty() || address.equals(knownAddress)) {
      return;
    } else if (knownAddress.isPresent()) {
      state = state.on(Event.ADDRESS_CHANGES);
      home.leave();
      task.wake();
    }
    knownAddress = address;
  }

  private synchronized void endWaits() {
    CountDownLatch answered = nextAnswer;
    nextAnswer = new CountDownLatch(1);
    answered.countDown();
  }

  private Optional<String> address() {
    return Optional.ofNullable(roster.get().members().get(context.office())).map(Member::address);
  }

  /**
   * The other voters, from the one that a check-in asks first. A lone voter takes two members. Both
   * move on from those that fail, since a write may be waiting.
   */
  private List<String> observers() {
    List<String> voters = new ArrayList<>(roster.get().voters());
    Collections.rotate(voters, context.office().hashCode());
    voters.remove(context.office());
    Collections.rotate(voters, -failedAsks);
    if (!voters.isEmpty()) {
      return voters;
    }
    List<String> members = new ArrayList<>(roster.get().members().keySet());
    members.remove(context.office());
    Collections.rotate(members, -failedAsks);
    return members.stream().limit(2).toList();
  }

  private String whereabouts() {
    String host;
    try {
      host = InetAddress.getLocalHost().toString();
    } catch (UnknownHostException _) {
      host = "an unnamed host";
    }
    return "process %d on %s, with its data in %s"
        .formatted(ProcessHandle.current().pid(), host, context.data().toAbsolutePath());
  }
}
