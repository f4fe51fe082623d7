package nearjoin.join.signatures.leader;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import nearjoin.common.error.ErrorCode;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.IdAnswers;
import nearjoin.join.signatures.messages.IdRequest;
import nearjoin.join.signatures.messages.LoggedCutoff;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.runtime.Mailbox;
import nearjoin.join.signatures.runtime.PeerCalls;
import nearjoin.join.signatures.runtime.SignatureContext;
import org.jspecify.annotations.Nullable;

/**
 * Asks the offices for the ids and digests of matched records, and for the tokens of new block
 * members.
 */
final class IdFetcher implements AutoCloseable {
  private static final int IDS_PER_REQUEST = 1 << 16;

  private final Accounts accounts;
  private final Baseline base;
  private final PeerCalls calls;
  private final Runnable onChange;
  private @Nullable MissingRecords needs;
  private boolean outdated = true;

  IdFetcher(
      SignatureContext node, Mailbox mailbox, Accounts accounts, Baseline base, Runnable onChange) {
    this.accounts = accounts;
    this.base = base;
    this.onChange = onChange;
    calls = new PeerCalls(node, mailbox);
  }

  /** The findings, or what is alive, have changed. */
  void outdate() {
    outdated = true;
  }

  /** Works in waves, since finding out what is needed reads all the findings. */
  void ask(OpenRuns.Window window, List<List<LoggedCutoff>> covered) {
    if (!calls.isQuiet()) {
      return;
    }
    if (outdated || needs == null) {
      needs =
          new MissingRecords(
              accounts,
              base,
              window.runs().getFirst().number(),
              office ->
                  covered.get(office).isEmpty()
                      || calls.isAway(accounts.offices.get(office).office));
      outdated = false;
    }
    for (int office = 0; office < covered.size(); office++) {
      OfficeAccount account = accounts.offices.get(office);
      if (!covered.get(office).isEmpty() && calls.isFree(account.office)) {
        ask(account, needs.byOffice.get(office), window.atThirdVersion());
      }
    }
  }

  boolean isAtRest() {
    return !outdated && calls.isQuiet();
  }

  /** Whether the office has said all that is needed of its versions that are alive at a cut. */
  boolean hasAll(int office, LoggedCutoff cut) {
    OfficeAccount account = accounts.offices.get(office);
    return !outdated
        && needs != null
        && needs.byOffice.get(office).names().noneMatch(name -> account.isAliveAt(name, cut));
  }

  Map<String, String> awaited() {
    return calls.awaited(office -> owes(accounts.numberOf(office)));
  }

  boolean owes(int office) {
    return needs != null && needs.byOffice.get(office).names().findAny().isPresent();
  }

  @Override
  public void close() {
    calls.close();
  }

  private void ask(OfficeAccount account, MissingRecords.OfOffice owed, boolean withDigests) {
    long cutHash = account.last().orElseThrow().hash();
    List<MissingRecords.Member> members =
        owed.members().stream().filter(it -> !it.waitsForPivot()).toList();
    if (owed.ids().length == 0 && members.isEmpty()) {
      return;
    }
    HeapBudget budget = accounts.budget;
    calls.start(
        account.office,
        () -> {
          List<Consumer<NamedVersions>> answers = new ArrayList<>();
          try (HeapBudget.Arrival arrival = budget.arrival()) {
            fetchIds(
                account.office, new IdRequest(cutHash, owed.ids(), withDigests), answers, arrival);
            List<NamedVersions.Tokens> tokens =
                new MemberFetch(account.office, cutHash, members)
                    .all(
                        request -> calls.exchange(account.office, SignatureRoutes.MEMBERS, request),
                        arrival::add);
            answers.add(named -> tokens.forEach(named::add));
          }
          return answers;
        },
        answers -> {
          if (account.hasCut(cutHash)) {
            answers.forEach(answer -> answer.accept(account.named));
          }
          onChange.run();
        },
        failure -> {
          account.outdated |= failure.code() == ErrorCode.STATE_LOST;
          outdated |= members.stream().anyMatch(it -> it.pivot().isEmpty());
        });
  }

  private void fetchIds(
      String office, IdRequest all, List<Consumer<NamedVersions>> into, HeapBudget.Arrival arrival)
      throws InterruptedException {
    long[] names = all.names();
    for (int from = 0; from < names.length; ) {
      long[] some = Arrays.copyOfRange(names, from, Math.min(names.length, from + IDS_PER_REQUEST));
      IdRequest request = new IdRequest(all.cutHash(), some, all.withDigests());
      IdAnswers answers =
          IdAnswers.decode(calls.exchange(office, SignatureRoutes.IDS, request.encode()));
      answers.requireSomeOf(some.length);
      arrival.add(HeapBudget.bytesFor(answers));
      into.add(named -> named.addIds(Arrays.copyOf(some, answers.count()), answers));
      from += answers.count();
    }
  }
}
