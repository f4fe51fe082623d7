package nearjoin.join.signatures.leader;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import nearjoin.common.error.ErrorCode;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.LoggedCutoff;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.messages.SuccessorRequest;
import nearjoin.join.signatures.runtime.Mailbox;
import nearjoin.join.signatures.runtime.PeerCalls;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.results.query.ResultRecords;

/**
 * Asks offices that are afresh which of their published records they still have unchanged. Only an
 * interim result needs that: a complete run has verified all their pairs again.
 */
final class SuccessorFetcher implements AutoCloseable {
  private static final int IDS_PER_REQUEST = 4096;

  private final Accounts accounts;
  private final Baseline base;
  private final PeerCalls calls;
  private final Runnable onChange;

  SuccessorFetcher(
      SignatureContext node, Mailbox mailbox, Accounts accounts, Baseline base, Runnable onChange) {
    this.accounts = accounts;
    this.base = base;
    this.onChange = onChange;
    calls = new PeerCalls(node, mailbox);
  }

  void ask(List<List<LoggedCutoff>> covered) {
    for (int office = 0; office < covered.size(); office++) {
      OfficeAccount account = accounts.offices.get(office);
      if (!covered.get(office).isEmpty() && calls.isFree(account.office) && isOwedBy(account)) {
        long cutHash = account.first().hash();
        calls.start(
            account.office,
            () -> fetch(account.office, cutHash),
            successors -> {
              account.successors = account.hasCut(cutHash) ? successors : null;
              onChange.run();
            },
            failure -> account.outdated |= failure.code() == ErrorCode.STATE_LOST);
      }
    }
  }

  boolean isAtRest() {
    return calls.isQuiet();
  }

  boolean isOwedBy(OfficeAccount account) {
    return account.successors == null
        && account.isAfresh(base)
        && base.result().records().ofOffice(account.office).findAny().isPresent();
  }

  @Override
  public void close() {
    calls.close();
  }

  private Successors fetch(String office, long cutHash) throws InterruptedException {
    OpenRuns.BaseCutoff cutoff = Objects.requireNonNull(base.cutoffs().get(office));
    ResultRecords records = base.result().records();
    // In the order of the office's log, so that it unpacks each block once.
    int[] all =
        records
            .ofOffice(office)
            .boxed()
            .sorted(Comparator.comparingLong(records::sequence))
            .mapToInt(Integer::intValue)
            .toArray();
    Successors successors = new Successors(cutoff.survived());
    for (int from = 0; from < all.length; from += IDS_PER_REQUEST) {
      int[] some = Arrays.copyOfRange(all, from, Math.min(all.length, from + IDS_PER_REQUEST));
      SuccessorRequest request =
          new SuccessorRequest(
              cutHash,
              cutoff.isIntact() ? cutoff.position() : null,
              Arrays.stream(some).mapToObj(records::id).toList());
      List<Long> names =
          request.decodeAnswer(
              calls.exchange(office, SignatureRoutes.SUCCESSORS, request.encode()));
      for (int i = 0; i < some.length; i++) {
        long old = records.sequence(some[i]);
        // With nothing to compare with, only the very same write is known to be unchanged.
        boolean same = cutoff.isIntact() || names.get(i) == old;
        successors.add(old, same ? names.get(i) : Successors.NONE);
      }
    }
    return successors;
  }
}
