package nearjoin.audit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import nearjoin.audit.DrawAnswer.HashedRecord;
import nearjoin.records.store.Snapshot;
import nearjoin.records.store.Snapshots;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.Tokeniser;

/** An office's part in an audit. Each answer takes one thread, and keeps nothing. */
public record OfficeAudit(Snapshots store) {
  public DrawAnswer draw(DrawRequest request) {
    Snapshot snapshot = store.at(request.scope().position());
    var tokeniser = new Tokeniser(request.scope().settings());
    var allowance = new TokenAllowance(request.mostTokens());
    Function<Version, HashedRecord> hashed =
        one ->
            new HashedRecord(
                one.id(), allowance.take(request.scope().hashes(tokeniser.tokenise(one.fields()))));
    List<HashedRecord> byPlace = new ArrayList<>();
    if (request.places().length > 0) {
      long[] next = {0};
      snapshot.scanAfter(
          0,
          _ -> Arrays.binarySearch(request.places(), next[0]++) >= 0,
          record -> byPlace.add(hashed.apply(record)));
    }
    return new DrawAnswer(
        byPlace,
        request.ids().stream().flatMap(id -> snapshot.get(id).stream()).map(hashed).toList());
  }

  ScanAnswer scan(ScanRequest request) {
    var tokeniser = new Tokeniser(request.scope().settings());
    var scan = new PartnerScan(request);
    long[] scanned = {0};
    store
        .at(request.scope().position())
        .scanAfter(
            0,
            // Counted here, where an erased record still shows, as it does in the run's count.
            _ -> ++scanned[0] > 0,
            record -> scan.add(record.id(), tokeniser.tokenise(record.fields())));
    return scan.finish(scanned[0]);
  }
}
