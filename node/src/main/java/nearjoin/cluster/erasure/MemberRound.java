package nearjoin.cluster.erasure;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import nearjoin.cluster.coordinator.OfficeCalls;
import nearjoin.cluster.erasure.ErasureCalls.SetAside;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.ErasureDebts;
import nearjoin.cluster.log.ErasureDebts.Debt;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.common.concurrent.Parallel;
import nearjoin.entities.RecordName;
import nearjoin.entities.WritePlace;
import nearjoin.join.signatures.leader.Holders;

/**
 * An erasure's questions to every member: to drop the office's signatures, and whether it keeps
 * files from a time as a voter. No member is passed over, since a run log that has gone back does
 * not know who had a role. Those that do not answer are logged as {@link ErasureDebts}.
 */
final class MemberRound {
  /**
   * What changes when a hub becomes a head. The log alone does not tell, since a hub may hear of
   * its promotion late, and obey a former leader until then.
   */
  private record Heads(Map<String, List<Long>> epochs, Map<String, Long> marks) {}

  private final StoreContext context;
  private final NotReached notReached;
  private final String office;
  private final String recordKey;
  private final Roster roster;
  private final Set<String> keepSignatures = new TreeSet<>();

  MemberRound(StoreContext context, NotReached notReached, RecordName name) {
    this.context = context;
    this.notReached = notReached;
    office = name.office();
    recordKey = ErasureDebts.keyOf(office, name.id());
    roster = context.log().read(LogState::roster);
  }

  boolean logsDebts() {
    return roster.clusterVersion() >= Release.THIRD_VERSION;
  }

  void dropSignatures() throws InterruptedException {
    Heads heads =
        new Heads(
            context.log().read(MemberRound::epochsOfHeads), promotionMarks(context, notReached));
    keepSignatures.addAll(roster.members().keySet());
    List<String> asked = keepSignatures.stream().filter(it -> !notReached.isSilent(it)).toList();
    keepSignatures.removeAll(notReached.ask(asked, ErasureCalls.FORGET, office).keySet());
    keepSignatures.addAll(askUntilHeadsStay(context, office, heads, notReached));
  }

  /**
   * Asks all members for their files, and then those that owe an earlier round something.
   *
   * @param swept the voters, whose files are dealt with
   */
  void finish(Collection<String> swept) throws InterruptedException {
    List<Debt> earlier = debts();
    Set<String> members = new TreeSet<>(context.log().read(LogState::roster).members().keySet());
    swept.forEach(members::remove);
    members.removeAll(withoutFiles(context, members, notReached));
    long round = ThreadLocalRandom.current().nextLong();
    Debt debt = new Debt(round, office, recordKey, roster.version(), keepSignatures, members);
    if (!debt.isSettled() && logsDebts()) {
      context.log().submit(new Entry.OweErasure(debt));
    }
    collect(context, earlier, notReached);
  }

  /**
   * The office may have refused the deletion only because a member is away, such as its witness.
   */
  void nameOtherObstacles() throws InterruptedException {
    Set<String> others = new TreeSet<>(roster.members().keySet());
    others.remove(office);
    context.voters().forEach(others::remove);
    var _ = withoutFiles(context, others, notReached);
  }

  /**
   * Logs, as a settled debt, that every member has dropped or owes the id's signatures up to a
   * write. Without it, each repeat would begin anew, and need all members at once.
   */
  void noteCovered(WritePlace upTo) throws InterruptedException {
    if (logsDebts()) {
      long round = ThreadLocalRandom.current().nextLong();
      Debt proof = new Debt(round, office, keyUpTo(upTo), roster.version(), Set.of(), Set.of());
      context.log().submit(new Entry.OweErasure(proof));
    }
  }

  boolean hasCovered(WritePlace upTo) {
    return context.log().read(state -> !state.erasureDebts().about(keyUpTo(upTo)).isEmpty());
  }

  private String keyUpTo(WritePlace upTo) {
    return recordKey + "/" + upTo.incarnation() + "/" + upTo.sequence();
  }

  /** For a repeat that has found nothing new to erase. It asks only those that owe an answer. */
  void resume(Collection<String> voters) throws InterruptedException {
    List<Debt> earlier = debts();
    if (earlier.stream().anyMatch(debt -> debt.rosterVersion() == roster.version())) {
      collect(context, earlier, notReached);
    } else {
      finish(voters);
    }
  }

  /** Asks the members that owe something, and logs their answers. */
  static void collect(StoreContext context, List<Debt> debts, NotReached notReached)
      throws InterruptedException {
    Map<String, List<Debt>> byOffice =
        debts.stream().filter(it -> !it.isSettled()).collect(Collectors.groupingBy(Debt::office));
    Set<String> owingFiles = union(debts, Debt::files);
    // One that has become a voter has no former voter's files: it sweeps them as its own.
    context.voters().forEach(owingFiles::remove);
    Set<String> clean = withoutFiles(context, owingFiles, notReached);
    for (Map.Entry<String, List<Debt>> owed : byOffice.entrySet()) {
      Set<String> owing = union(owed.getValue(), Debt::signatures);
      Set<String> dropped = drop(context, owing, owed.getKey(), notReached);
      // Until it answered, a late hub may have passed the signatures on, even to a new head. So
      // the hubs are as before the erasure, and answer twice.
      if (!context.log().read(LogState::roster).offices().containsAll(dropped)) {
        Heads heads =
            new Heads(
                context.log().read(MemberRound::epochsOfHeads),
                promotionMarks(context, notReached));
        askHubsAgain(context, owed.getKey(), notReached);
        oweAnew(
            context, askUntilHeadsStay(context, owed.getKey(), heads, notReached), owed.getValue());
      }
      if (owed.getValue().stream().anyMatch(it -> !it.without(dropped, clean).equals(it))) {
        Set<Long> rounds = owed.getValue().stream().map(Debt::round).collect(Collectors.toSet());
        context.log().submit(new Entry.SettleErasures(rounds, dropped, clean));
      }
    }
  }

  /**
   * A first round leaves every head without the signatures, and this second one removes what they
   * passed on meanwhile. If a hub was made a head in that time, it may have passed them on again,
   * so both rounds are repeated. Returns the hubs that did not answer.
   *
   * @param heads as they were before the first round
   */
  private static Set<String> askUntilHeadsStay(
      StoreContext context, String office, Heads heads, NotReached notReached)
      throws InterruptedException {
    Heads before = heads;
    while (true) {
      askHubsAgain(context, office, notReached);
      Heads after =
          new Heads(
              context.log().readConfirmed(MemberRound::epochsOfHeads),
              promotionMarks(context, notReached));
      if (after.equals(before)) {
        return context.log().read(LogState::roster).hubs().stream()
            .filter(notReached::isSilent)
            .collect(Collectors.toCollection(TreeSet::new));
      }
      before = after;
      askHubsAgain(context, office, notReached);
    }
  }

  private static Map<String, List<Long>> epochsOfHeads(LogState state) {
    return Holders.epochsIn(state.runs().joinState().allKept());
  }

  private static Map<String, Long> promotionMarks(StoreContext context, NotReached notReached)
      throws InterruptedException {
    Roster roster = context.log().read(LogState::roster);
    List<String> hubs = roster.hubs().stream().filter(it -> !notReached.isSilent(it)).toList();
    return roster.clusterVersion() < Release.FOURTH_VERSION
        ? Map.of()
        : notReached.ask(hubs, ErasureCalls.PROMOTION_MARK, NOTHING);
  }

  /** Asks all hubs, since one may have changed its site. */
  private static void askHubsAgain(StoreContext context, String office, NotReached notReached)
      throws InterruptedException {
    var _ =
        drop(context, Set.copyOf(context.log().read(LogState::roster).hubs()), office, notReached);
  }

  /**
   * Returns the members that have dropped the office's signatures. A hub first learns the roster,
   * or it could take them again from a retired one.
   */
  private static Set<String> drop(
      StoreContext context, Set<String> members, String office, NotReached notReached)
      throws InterruptedException {
    Set<String> asked = new TreeSet<>(members);
    // A member that has just been silent is not waited for again.
    asked.removeIf(notReached::isSilent);
    Set<String> notTold = context.log().read(state -> state.members().notTold());
    Roster roster = context.log().read(LogState::roster);
    List<String> behind = asked.stream().filter(roster::hasHub).filter(notTold::contains).toList();
    var _ = notReached.ask(behind, OfficeCalls.ROSTER, roster);
    asked.removeIf(notReached::isSilent);
    return notReached.ask(asked, ErasureCalls.FORGET, office).keySet();
  }

  /** Logs that the hubs owe the signatures, once for each record of the debts. */
  private static void oweAnew(StoreContext context, Set<String> hubs, List<Debt> debts)
      throws InterruptedException {
    Set<String> records = new TreeSet<>();
    for (Debt debt : debts) {
      if (!hubs.isEmpty() && records.add(debt.recordKey())) {
        long round = ThreadLocalRandom.current().nextLong();
        Debt anew =
            new Debt(round, debt.office(), debt.recordKey(), debt.rosterVersion(), hubs, Set.of());
        context.log().submit(new Entry.OweErasure(anew));
      }
    }
  }

  private List<Debt> debts() {
    return context.log().read(state -> state.erasureDebts().about(recordKey));
  }

  private static Set<String> withoutFiles(
      StoreContext context, Set<String> members, NotReached notReached)
      throws InterruptedException {
    Map<String, SetAside> answers =
        notReached.noteFailures(
            Parallel.askEach(
                members,
                member ->
                    ErasureCalls.FORMER_FILES.ask(
                        context.transport(), member, NOTHING, context.timing().briefPatience())));
    answers.forEach(notReached::note);
    return answers.entrySet().stream()
        .filter(answer -> answer.getValue().folders().isEmpty())
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  private static Set<String> union(List<Debt> debts, Function<Debt, Set<String>> members) {
    return debts.stream()
        .flatMap(debt -> members.apply(debt).stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
