package nearjoin.join.signatures.leader;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.error.ErrorCode;
import nearjoin.join.shared.Differences;
import nearjoin.join.shared.Ids;
import nearjoin.join.shared.RecordQuery;
import nearjoin.join.signatures.messages.Cut;
import nearjoin.join.signatures.messages.NameAnswers;
import nearjoin.join.signatures.messages.NameRequest;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.runtime.Mailbox;
import nearjoin.join.signatures.runtime.PeerCalls;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.net.transport.Route;
import nearjoin.results.ResultDelta;
import org.jspecify.annotations.Nullable;

/** Asks the offices for the ids of matched records, and for the tokens of new block members. */
final class Naming implements AutoCloseable {
  private static final int IDS_PER_REQUEST = 1 << 16;

  /** Pivots make a request large, so it ends with the member that brings this many tokens. */
  private static final int PIVOT_TOKENS_PER_REQUEST = 400_000;

  private static final int MEMBERS_PER_REQUEST = 1 << 15;

  private final SignatureContext node;
  private final Accounts accounts;
  private final Baseline base;
  private final PeerCalls calls;
  private final Runnable onChange;
  private @Nullable Needs needs;
  private boolean outdated = true;

  Naming(
      SignatureContext node, Mailbox mailbox, Accounts accounts, Baseline base, Runnable onChange) {
    this.node = node;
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
  void ask(long firstOpenRun, List<List<Cut>> covered) {
    if (!calls.isQuiet()) {
      return;
    }
    if (outdated || needs == null) {
      needs =
          new Needs(
              accounts,
              base,
              firstOpenRun,
              office ->
                  covered.get(office).isEmpty()
                      || calls.isAway(accounts.offices.get(office).office));
      outdated = false;
    }
    for (int office = 0; office < covered.size(); office++) {
      OfficeAccount account = accounts.offices.get(office);
      if (!covered.get(office).isEmpty() && calls.isFree(account.office)) {
        ask(account, needs.byOffice.get(office));
      }
    }
  }

  boolean isAtRest() {
    return !outdated && calls.isQuiet();
  }

  /** Whether the office has said all that is needed of its versions that are alive at a cut. */
  boolean hasAll(int office, Cut cut) {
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

  private void ask(OfficeAccount account, Needs.OfOffice owed) {
    long cutHash = account.last().orElseThrow().hash();
    List<Needs.Member> members = owed.members().stream().filter(it -> !it.waitsForPivot()).toList();
    if (owed.ids().length == 0 && members.isEmpty()) {
      return;
    }
    calls.start(
        account.office,
        () -> {
          List<Consumer<NamedVersions>> answers = new ArrayList<>();
          fetchIds(account.office, cutHash, owed.ids(), answers);
          fetchMembers(account.office, cutHash, members, answers);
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
      String office, long cutHash, long[] names, List<Consumer<NamedVersions>> into)
      throws InterruptedException {
    for (int from = 0; from < names.length; ) {
      long[] some = Arrays.copyOfRange(names, from, Math.min(names.length, from + IDS_PER_REQUEST));
      NameAnswers answers =
          call(office, SignatureRoutes.IDS, NamedVersions.idRequest(cutHash, some), new Ids());
      into.add(named -> named.addIds(Arrays.copyOf(some, answers.count()), answers));
      from += answers.count();
    }
  }

  private void fetchMembers(
      String office, long cutHash, List<Needs.Member> members, List<Consumer<NamedVersions>> into)
      throws InterruptedException {
    for (int from = 0; from < members.size(); ) {
      List<Needs.Member> some = members.subList(from, endOfRequest(members, from));
      NameRequest<List<String>> request =
          new NameRequest<>(
              cutHash,
              some.stream().mapToLong(Needs.Member::name).toArray(),
              some.stream().map(Needs.Member::pivot).toList());
      Differences query = new Differences();
      for (ResultDelta.Member member :
          call(office, SignatureRoutes.MEMBERS, request, query).read(query, office, request)) {
        NamedVersions.Tokens tokens = new NamedVersions.Tokens(members.get(from++).pivot(), member);
        into.add(named -> named.add(tokens));
      }
    }
  }

  private static int endOfRequest(List<Needs.Member> members, int from) {
    Set<List<String>> pivots = Collections.newSetFromMap(new IdentityHashMap<>());
    int end = from;
    for (int tokens = 0;
        end < Math.min(members.size(), from + MEMBERS_PER_REQUEST)
            && tokens < PIVOT_TOKENS_PER_REQUEST;
        end++) {
      tokens += pivots.add(members.get(end).pivot()) ? members.get(end).pivot().size() : 0;
    }
    return end;
  }

  private <Q> NameAnswers call(
      String office, Route route, NameRequest<Q> request, RecordQuery<Q, ?> query)
      throws InterruptedException {
    NameAnswers answers = NameAnswers.decode(node.call(office, route, request.encode(query)));
    if (answers.count() == 0 || answers.count() > request.names().length) {
      throw ByteReader.malformed(answers.count() + " answers from " + office);
    }
    return answers;
  }
}
