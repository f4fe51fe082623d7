package nearjoin.server.api.records;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import nearjoin.cluster.erasure.ErasureReceipt;
import nearjoin.cluster.log.Retry;
import nearjoin.common.concurrent.Parallel;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;
import nearjoin.server.node.Control;
import org.jspecify.annotations.Nullable;

/** Erasing a record. A client repeats its request, with the same key, until it has the receipt. */
public final class ErasureEndpoint {
  private static final Duration WAIT = Duration.ofSeconds(20);
  private static final int REMEMBERED = 100;

  /** The audit trail keeps a call's status, so an erasure that is not complete has its own. */
  private static final int INCOMPLETE = 207;

  private record Wanted(String office, String id, @Nullable Boolean unlistedNotes) {}

  private record Key(String chosen, Wanted wanted) {}

  private final Control control;
  private final SequencedMap<Key, Future<ErasureReceipt>> tries = new LinkedHashMap<>();

  public ErasureEndpoint(Control control) {
    this.control = control;
  }

  public void addTo(Router router) {
    router.post("/v1/erasures", Access.ADMIN, this::erase).noting(Wanted.class);
  }

  private Response erase(Request request) throws IOException, InterruptedException {
    Wanted wanted = request.json(Wanted.class);
    String chosen =
        request
            .idempotencyKey()
            .orElseThrow(
                () -> Request.badInput("An erasure needs an Idempotency-Key, to name it."));
    Key key = new Key(chosen, wanted);
    Future<ErasureReceipt> job = known(key);
    if (job == null) {
      // On this thread, and so before any 202: a client that has had one may write again.
      job =
          goOn(
              key,
              control
                  .eraser()
                  .begin(
                      wanted.office(),
                      wanted.id(),
                      request.caller().name(),
                      Boolean.TRUE.equals(wanted.unlistedNotes())));
    }
    try {
      ErasureReceipt receipt = job.get(WAIT.toMillis(), TimeUnit.MILLISECONDS);
      return Response.json(receipt).withStatus(receipt.complete() ? 200 : INCOMPLETE);
    } catch (TimeoutException _) {
      return Response.json(Map.of("state", "running")).withStatus(202);
    } catch (ExecutionException e) {
      forget(key);
      throw Parallel.explain(e);
    }
  }

  private synchronized @Nullable Future<ErasureReceipt> known(Key key) {
    return tries.get(key);
  }

  private synchronized Future<ErasureReceipt> goOn(Key key, Retry.Request<ErasureReceipt> rest) {
    Future<ErasureReceipt> known = tries.get(key);
    if (known != null) {
      return known;
    }
    FutureTask<ErasureReceipt> task = new FutureTask<>(rest::make);
    tries.put(key, task);
    if (tries.size() > REMEMBERED) {
      tries.pollFirstEntry();
    }
    Thread.startVirtualThread(task);
    return task;
  }

  private synchronized void forget(Key key) {
    var _ = tries.remove(key);
  }
}
