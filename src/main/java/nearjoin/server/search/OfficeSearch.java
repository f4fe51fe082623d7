package nearjoin.server.search;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Function;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.common.concurrent.Parallel;
import nearjoin.records.store.Position;
import nearjoin.records.store.Snapshot;
import org.jspecify.annotations.Nullable;

/** An office's side of a search. It holds nothing until the first one. */
public final class OfficeSearch {
  /** One auditor may still be on last night's run. */
  private static final int RESULTS = 2;

  private final Function<Position, Snapshot> snapshots;
  private final long heapBytes;

  /** The one that was searched last comes last. */
  private final SequencedMap<Key, MatchedRecords> kept = new LinkedHashMap<>();

  private record Key(String result, Position cutoff) {}

  /** The heap is for the filters of all results together. */
  public OfficeSearch(Function<Position, Snapshot> snapshots, long heapBytes) {
    this.snapshots = snapshots;
    this.heapBytes = heapBytes;
  }

  public byte[] answer(byte[] question) throws InterruptedException {
    SearchRequest request = SearchRequest.decode(question);
    // Also for a kept result, since the office may have accepted a loss since.
    Snapshot snapshot = snapshots.apply(request.cutoff());
    MatchedRecords records = recordsFor(request, snapshot);
    return records == null
        ? new SearchAnswer(SearchAnswer.Kind.NEEDS_MATCHED, List.of()).encode()
        : Parallel.onPlatformThread(() -> records.find(request.words(), request.most())).encode();
  }

  private synchronized @Nullable MatchedRecords recordsFor(SearchRequest request, Snapshot snapshot)
      throws InterruptedException {
    Key key = new Key(request.result(), request.cutoff());
    MatchedRecords known = kept.remove(key);
    if (known == null && request.matched().length == 0) {
      return null;
    } else if (kept.size() == RESULTS) {
      kept.pollFirstEntry();
    }
    MatchedRecords listed =
        known != null
            ? known
            : ComputePool.apart(
                () -> MatchedRecords.of(request.versions(), snapshot, heapBytes / RESULTS));
    MatchedRecords records =
        request.rewritten().isEmpty()
            ? listed
            : ComputePool.apart(() -> listed.with(request.rewritten(), snapshots));
    kept.put(key, records);
    return records;
  }
}
