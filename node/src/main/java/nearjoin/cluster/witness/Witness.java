package nearjoin.cluster.witness;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.CopyVersions;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.WitnessChoice;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.Stamp;
import nearjoin.config.Timing;
import nearjoin.net.transport.Datagrams;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.BranchPosition;

/**
 * One node's service as a witness of other offices' writes.
 *
 * <p>It may have started on an old or empty disk, so it fetches what its fellow witnesses hold, and
 * each {@link Testimony} says from whom it has. It takes reports meanwhile, which can only add to
 * what is known.
 */
public final class Witness implements AutoCloseable {
  private final Transport transport;
  private final Timing timing;
  private final Supplier<Roster> roster;
  private final Supplier<Optional<RunLog>> log;
  private final Register register;
  private final DatagramServer sessions;
  private final BackgroundTask catchingUp;
  private final Set<String> caughtUpFrom = new TreeSet<>();
  private final Set<String> caughtUpWith = new HashSet<>();
  private final Set<String> askedOffices = new HashSet<>();
  private IntSupplier pauses = () -> 0;
  private int seenPauses;

  /**
   * What the others hold for offices that this node does not know itself to be a witness of. Its
   * roster may be old too, so these join the register as soon as anybody asks about the office.
   */
  private final Map<String, List<BranchPosition>> setAside = new HashMap<>();

  /**
   * @param transport one that serves members only
   * @param log present while this node is a voter that has caught up
   */
  public Witness(
      Transport transport,
      Timing timing,
      Disk disk,
      Path file,
      Stamp stamp,
      Supplier<Roster> roster,
      Supplier<Optional<RunLog>> log) {
    this.transport = transport;
    this.timing = timing;
    this.roster = roster;
    this.log = log;
    register = new Register(new RegisterFile(disk, file, stamp));
    sessions = new DatagramServer(register::tagOf, this::hold, () -> roster.get().version());
    catchingUp =
        new BackgroundTask(stamp.office() + " catches up as a witness", timing, this::step);
    transport.serve(
        WitnessReport.ROUTE,
        (office, request) -> hold(office, WitnessReport.decode(request)).encode());
    Testimony.CALL.serve(transport, this::testify);
    catchingUp.start();
  }

  /** Takes reports in datagrams too. */
  public void serve(Datagrams datagrams) {
    sessions.serve(transport, datagrams);
  }

  /** After a pause it catches up again, since it may be back at a snapshot of its memory. */
  public synchronized void watch(IntSupplier pauses) {
    this.pauses = pauses;
  }

  /** It may have other fellow witnesses now. */
  public void noteNewRoster() {
    catchingUp.wake();
  }

  /** The operator gives up on the voters among its fellow witnesses. */
  public synchronized void trustDisk() {
    followPauses();
    fellows(ownOffices()).stream().filter(roster.get()::hasVoter).forEach(caughtUpFrom::add);
  }

  @Override
  public void close() {
    catchingUp.close();
    register.close();
  }

  private WitnessReceipt hold(String office, WitnessReport report) throws InterruptedException {
    if (report.rosterVersion() < roster.get().version()) {
      return new WitnessReceipt.RosterIsOld();
    }
    adopt(office);
    return register
        .advance(office, report.follows(), report.position())
        .orElseGet(() -> new WitnessReceipt.Held(credentialsOf(office)));
  }

  private OptionalInt credentialsOf(String office) {
    return log.get()
        .map(it -> OptionalInt.of(it.read(state -> CopyVersions.credentialsOf(state, office))))
        .orElse(OptionalInt.empty());
  }

  private Testimony testify(String caller, Testimony.Question question)
      throws InterruptedException {
    if (question.equals(Testimony.Question.ABOUT_NOBODY)) {
      register.requireWritable();
    } else if (List.of(caller).equals(question.offices()) && !question.unloggedOnly()) {
      sessions.noteCheckIn(caller);
      Optional.ofNullable(question.process()).ifPresent(it -> register.noteCheckIn(caller, it));
    }
    Map<String, List<BranchPosition>> held = new TreeMap<>();
    Set<String> sources;
    Set<String> direct = new TreeSet<>();
    synchronized (this) {
      followPauses();
      sources = new TreeSet<>(caughtUpFrom);
      if (question.offices() == null) {
        held.putAll(register.forFellow());
      } else {
        question.offices().forEach(this::adopt);
        question.offices().stream().filter(caughtUpWith::contains).forEach(direct::add);
        question.offices().forEach(office -> held.put(office, register.positionsOf(office)));
      }
    }
    if (question.unloggedOnly()) {
      log.get().ifPresent(it -> held.replaceAll((office, all) -> unlogged(it, office, all)));
    }
    held.values().removeIf(List::isEmpty);
    return new Testimony(held, sources, direct);
  }

  private static List<BranchPosition> unlogged(
      RunLog log, String office, List<BranchPosition> positions) {
    return log.read(state -> Evidence.unlogged(positions, state, office));
  }

  /** Returns how many there have been. */
  private synchronized int followPauses() {
    int now = pauses.getAsInt();
    if (now != seenPauses) {
      seenPauses = now;
      List.of(caughtUpFrom, caughtUpWith, askedOffices).forEach(Set::clear);
      catchingUp.wake();
    }
    return now;
  }

  private synchronized void adopt(String office) {
    List<BranchPosition> learnt = setAside.get(office);
    if (learnt != null) {
      register.learn(office, learnt);
      setAside.remove(office);
    }
  }

  private boolean step() throws InterruptedException {
    Map<String, List<String>> offices = ownOffices();
    offices.keySet().forEach(this::adopt);
    Set<String> due = fellows(offices);
    synchronized (this) {
      followPauses();
      due.removeAll(caughtUpFrom);
    }
    Map<String, NearjoinException> failures =
        Parallel.askEach(due, fellow -> catchUpFrom(fellow, offices.keySet())).failures();
    if (!failures.isEmpty()) {
      // Each is asked only once, since most are far away.
      Set<String> affected = new TreeSet<>();
      synchronized (this) {
        offices.forEach(
            (office, named) -> {
              if (!Collections.disjoint(named, failures.keySet()) && askedOffices.add(office)) {
                affected.add(office);
              }
            });
      }
      var _ = Parallel.askEachUntilQuiet(affected, timing.pause(), this::catchUpWith);
      throw failures.values().iterator().next();
    }
    return true;
  }

  /** An office that is not on old disks knows all that an absent fellow could say of it. */
  private BranchPosition catchUpWith(String office) throws InterruptedException {
    int pausesBefore = followPauses();
    BranchPosition head =
        Testimony.OWN_POSITION.ask(transport, office, Call.Nothing.NOTHING, timing.briefPatience());
    synchronized (this) {
      if (head.sequence() > 0) {
        register.learn(office, List.of(WitnessReport.bare(head)));
      }
      if (followPauses() == pausesBefore) {
        caughtUpWith.add(office);
      }
    }
    return head;
  }

  private Testimony catchUpFrom(String fellow, Set<String> offices) throws InterruptedException {
    int pausesBefore = followPauses();
    Testimony theirs =
        Testimony.CALL.ask(
            transport, fellow, new Testimony.Question(null, false), timing.briefPatience());
    synchronized (this) {
      theirs
          .positions()
          .forEach(
              (office, held) ->
                  setAside.computeIfAbsent(office, _ -> new ArrayList<>()).addAll(held));
      offices.forEach(this::adopt);
      if (followPauses() == pausesBefore) {
        caughtUpFrom.add(fellow);
      }
    }
    return theirs;
  }

  /** Those that name this node, each with all that it names. */
  private Map<String, List<String>> ownOffices() {
    Roster known = roster.get();
    WitnessChoice choice = WitnessChoice.of(known);
    Map<String, List<String>> offices = new HashMap<>();
    if (choice.mayName(transport.self())) {
      known.offices().forEach(it -> offices.put(it, choice.panelOf(it).named()));
      offices.values().removeIf(named -> !named.contains(transport.self()));
    }
    return offices;
  }

  private Set<String> fellows(Map<String, List<String>> offices) {
    Set<String> fellows = new TreeSet<>();
    offices.values().forEach(fellows::addAll);
    fellows.remove(transport.self());
    return fellows;
  }
}
