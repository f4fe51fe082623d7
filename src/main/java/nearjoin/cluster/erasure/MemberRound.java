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
import nearjoin.cluster.erasure.ErasureCalls.SetAside;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.ErasureDebts;
import nearjoin.cluster.log.ErasureDebts.Debt;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.cluster.verdicts.model.Subject;
import nearjoin.common.concurrent.Parallel;

/**
 * An erasure's questions to every member: to drop the office's signatures, and whether it keeps
 * files from a time as a voter. No member is passed over, since a run log that has gone back does
 * not know who had a role. Those that do not answer are logged as {@link ErasureDebts}.
 */
final class MemberRound {
  private final StoreContext context;
  private final NotReached notReached;
  private final String office;
  private final String recordKey;
  private final Roster roster;
  private final Set<String> keepSignatures = new TreeSet<>();

  MemberRound(StoreContext context, NotReached notReached, Subject.Name name) {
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
    keepSignatures.addAll(roster.members().keySet());
    keepSignatures.removeAll(
        notReached.ask(roster.members().keySet(), ErasureCalls.FORGET, office).keySet());
    // A head that had not yet been asked may have passed signatures on to a hub that had.
    List<String> hubs = roster.hubs().stream().filter(it -> !keepSignatures.contains(it)).toList();
    keepSignatures.addAll(hubs);
    keepSignatures.removeAll(notReached.ask(hubs, ErasureCalls.FORGET, office).keySet());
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
      // A member that has just been silent is not waited for again.
      owing.removeIf(notReached::isSilent);
      Set<String> dropped = notReached.ask(owing, ErasureCalls.FORGET, owed.getKey()).keySet();
      askNeighboursAgain(context, dropped, owed.getValue(), notReached);
      if (owed.getValue().stream().anyMatch(it -> !it.without(dropped, clean).equals(it))) {
        Set<Long> rounds = owed.getValue().stream().map(Debt::round).collect(Collectors.toSet());
        context.log().submit(new Entry.SettleErasures(rounds, dropped, clean));
      }
    }
  }

  /**
   * Until it answered, a late hub may have passed the office's signatures to the hubs beside it.
   * Takes the debts about one office.
   */
  private static void askNeighboursAgain(
      StoreContext context, Set<String> late, List<Debt> debts, NotReached notReached)
      throws InterruptedException {
    Roster roster = context.log().read(LogState::roster);
    Set<String> owing = new TreeSet<>();
    roster.hubs().stream().filter(late::contains).map(roster::neighboursOf).forEach(owing::addAll);
    owing.retainAll(roster.hubs());
    List<String> present = owing.stream().filter(it -> !notReached.isSilent(it)).toList();
    owing.removeAll(
        notReached.ask(present, ErasureCalls.FORGET, debts.getFirst().office()).keySet());
    for (Debt debt : debts) {
      Set<String> more = new TreeSet<>(owing);
      more.removeAll(debt.without(late, Set.of()).signatures());
      if (!more.isEmpty()) {
        long round = ThreadLocalRandom.current().nextLong();
        context
            .log()
            .submit(
                new Entry.OweErasure(
                    new Debt(
                        round,
                        debt.office(),
                        debt.recordKey(),
                        debt.rosterVersion(),
                        more,
                        Set.of())));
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
