package nearjoin.server.search;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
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
  private final SequencedMap<Key, Future<MatchedRecords>> kept = new LinkedHashMap<>();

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
    Key key = new Key(request.result(), request.cutoff());
    Future<MatchedRecords> reading = readingFor(key, request, snapshot);
    if (reading == null || request.matched().length > 0) {
      return new SearchAnswer(
              reading == null ? SearchAnswer.Kind.NEEDS_MATCHED : SearchAnswer.Kind.READING,
              List.of())
          .encode();
    }
    try {
      MatchedRecords records = reading.get();
      return Parallel.onPlatformThread(() -> records.find(request.words(), request.most()))
          .encode();
    } catch (ExecutionException e) {
      forget(key);
      throw Parallel.explain(e);
    }
  }

  private synchronized @Nullable Future<MatchedRecords> readingFor(
      Key key, SearchRequest request, Snapshot snapshot) {
    Future<MatchedRecords> known = kept.remove(key);
    if (known == null && request.matched().length == 0) {
      return null;
    } else if (kept.size() == RESULTS) {
      kept.pollFirstEntry();
    }
    Future<MatchedRecords> next = known;
    if (known == null) {
      next = begin(() -> MatchedRecords.of(request.versions(), snapshot, heapBytes / RESULTS));
    } else if (!request.rewritten().isEmpty()) {
      next = begin(() -> known.get().with(request.rewritten(), snapshots));
    }
    kept.put(key, next);
    return next;
  }

  private synchronized void forget(Key key) {
    kept.remove(key);
  }

  private static Future<MatchedRecords> begin(Callable<MatchedRecords> work) {
    FutureTask<MatchedRecords> task = new FutureTask<>(() -> ComputePool.apart(work));
    Thread.startVirtualThread(task);
    return task;
  }
}
