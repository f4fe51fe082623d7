package nearjoin.join.signatures.leader;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.common.error.ErrorCode;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.IdAnswers;
import nearjoin.join.signatures.messages.IdRequest;
import nearjoin.join.signatures.messages.LoggedCutoff;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.runtime.Mailbox;
import nearjoin.join.signatures.runtime.PeerCalls;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.results.NumberColumn;
import nearjoin.results.OfficeRecords;
import nearjoin.results.ResultHeap;
import nearjoin.results.format.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * Asks the offices for the ids and digests of matched records, and for the tokens of new block
 * members.
 */
final class IdFetcher implements AutoCloseable {
  private static final int LEAST_IDS_PER_REQUEST = 1 << 10;
  private static final int MOST_IDS_PER_REQUEST = 1 << 16;

  /** All offices may answer at once, and must then fit in a quarter of the heap. */
  private static final long HEAP_PER_ASKED_ID = 200;

  /** Decoding an answer takes up to 12 MB, and all together get an eighth of the heap. */
  private static final Semaphore DECODING =
      new Semaphore(Math.clamp(ResultHeap.OF_THIS_NODE.spareBytes() / (96 << 20), 1, 1 << 10));

  private final OpenRuns runs;
  private final Accounts accounts;
  private final Baseline base;
  private final PeerCalls calls;
  private final Runnable onChange;
  private final int idsPerRequest;
  private @Nullable MissingRecords needs;
  private boolean outdated = true;

  IdFetcher(
      SignatureContext node,
      OpenRuns runs,
      Mailbox mailbox,
      Accounts accounts,
      Baseline base,
      Runnable onChange) {
    this.runs = runs;
    this.accounts = accounts;
    this.base = base;
    this.onChange = onChange;
    calls = new PeerCalls(node, mailbox);
    idsPerRequest =
        Math.clamp(
            node.heap().spareBytes() / HEAP_PER_ASKED_ID / Math.max(1, accounts.offices.size()),
            LEAST_IDS_PER_REQUEST,
            MOST_IDS_PER_REQUEST);
  }

  /** The findings, or what is alive, have changed. */
  void outdate() {
    outdated = true;
  }

  /** Works in waves, since finding out what is needed reads all the findings. */
  void ask(OpenRuns.Window window, List<List<LoggedCutoff>> covered, ComputePool cores)
      throws InterruptedException {
    if (!calls.isQuiet()) {
      return;
    }
    if (outdated || needs == null) {
      needs =
          cores.compute(
              () ->
                  new MissingRecords(
                      accounts,
                      base,
                      window.runs().getFirst().number(),
                      office ->
                          covered.get(office).isEmpty()
                              || calls.isAway(accounts.offices.get(office).office)));
      outdated = false;
    }
    for (int office = 0; office < covered.size(); office++) {
      OfficeAccount account = accounts.offices.get(office);
      if (!covered.get(office).isEmpty() && calls.isFree(account.office)) {
        ask(account, needs.byOffice.get(office), window.atThirdVersion(), cores);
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

  private void ask(
      OfficeAccount account, MissingRecords.OfOffice owed, boolean withDigests, ComputePool cores) {
    long cutHash = account.last().orElseThrow().hash();
    List<MissingRecords.Member> members =
        owed.members().stream().filter(it -> !it.waitsForPivot()).toList();
    if (owed.ids().size() == 0 && members.isEmpty()) {
      return;
    }
    HeapBudget budget = accounts.budget;
    Scratch scratch = accounts.scratch();
    calls.start(
        account.office,
        () -> {
          List<Consumer<NamedVersions>> answers = new ArrayList<>();
          try (HeapBudget.Arrival arrival = budget.arrival()) {
            NumberColumn names = owed.ids();
            for (int from = 0; from < names.size(); ) {
              long[] some =
                  names.range(from, Math.min(names.size(), from + idsPerRequest)).toArray();
              OfficeRecords page =
                  fetchIds(
                      account.office,
                      new IdRequest(cutHash, some, withDigests),
                      budget,
                      scratch,
                      cores);
              arrival.add(page.details().heapBytes());
              answers.add(named -> named.addIds(page));
              from += page.size();
            }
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

  /** Of the first few versions, or of all. */
  private OfficeRecords fetchIds(
      String office, IdRequest request, HeapBudget budget, Scratch scratch, ComputePool cores)
      throws InterruptedException {
    IdAnswers answers =
        IdAnswers.decode(calls.exchange(office, SignatureRoutes.IDS, request.encode()));
    try (HeapBudget.Arrival arrival = budget.arrival()) {
      arrival.add(HeapBudget.bytesFor(answers));
      DECODING.acquire();
      try {
        OfficeRecords records = cores.compute(() -> answers.records(office, request.names()));
        return runs.onOwnDisk(() -> cores.compute(() -> scratch.move(records)));
      } finally {
        DECODING.release();
      }
    }
  }
}
