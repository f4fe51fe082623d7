package nearjoin.audit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import nearjoin.audit.DrawAnswer.HashedRecord;
import nearjoin.audit.Partners.Partner;
import nearjoin.records.store.Snapshot;
import nearjoin.records.store.Snapshots;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.Threshold;

/** An office's part in an audit. Each answer takes one thread, and keeps nothing. */
record OfficeAudit(Snapshots store) {
  DrawAnswer draw(DrawRequest request) {
    Snapshot snapshot = store.at(request.scope().position());
    Function<Version, long[]> hasher = request.scope().tokenHasher();
    Function<Version, HashedRecord> hashed = one -> new HashedRecord(one.id(), hasher.apply(one));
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
    Threshold threshold = request.scope().settings().threshold();
    Function<Version, long[]> hasher = request.scope().tokenHasher();
    var counter = new OverlapCounter(request.probes());
    int[] sizes = request.probes().records().stream().mapToInt(probe -> probe.length).toArray();
    Map<Integer, Partners> found = new TreeMap<>();
    long[] scanned = {0};
    store
        .at(request.scope().position())
        .scanAfter(
            0,
            // Counted here, where an erased record still shows, as it does in the run's count.
            _ -> ++scanned[0] > 0,
            record -> {
              long[] tokens = hasher.apply(record);
              int[] overlaps = counter.overlapsWith(tokens);
              for (int probe = 0; probe < sizes.length; probe++) {
                int union = sizes[probe] + tokens.length - overlaps[probe];
                if (threshold.isMetBy(overlaps[probe], union)) {
                  var partner = new Partner(record.id(), overlaps[probe], union);
                  found.computeIfAbsent(probe, _ -> new Partners()).add(partner);
                }
              }
            });
    Arrays.stream(request.ownProbes()).forEach(probe -> found.remove((int) probe));
    return new ScanAnswer(scanned[0], found);
  }
}
