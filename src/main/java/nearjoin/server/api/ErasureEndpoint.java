package nearjoin.server.api;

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
import nearjoin.cluster.erasure.Eraser;
import nearjoin.cluster.erasure.ErasureReceipt;
import nearjoin.cluster.log.ClientCall;
import nearjoin.common.concurrent.Parallel;
import nearjoin.server.node.Control;

/** Erasing a record. A client repeats its request, with the same key, until it has the receipt. */
final class ErasureEndpoint {
  private static final Duration WAIT = Duration.ofSeconds(20);
  private static final int REMEMBERED = 100;

  /** The audit trail keeps a call's status, so an erasure that is not complete has its own. */
  private static final int INCOMPLETE = 207;

  private record Wanted(String office, String id) {}

  private record Key(String chosen, Wanted wanted) {}

  private final Control control;
  private final SequencedMap<Key, Future<ErasureReceipt>> tries = new LinkedHashMap<>();

  ErasureEndpoint(Control control) {
    this.control = control;
  }

  void addTo(Router router) {
    router.post("/v1/erasures", Access.ADMIN, this::erase);
  }

  private Response erase(Request request) throws IOException, InterruptedException {
    Wanted wanted = request.json(Wanted.class);
    String chosen =
        request
            .idempotencyKey()
            .orElseThrow(
                () -> Request.badInput("An erasure needs an Idempotency-Key, to name it."));
    Key key = new Key(chosen, wanted);
    try {
      ErasureReceipt receipt =
          begin(key, request.caller().name()).get(WAIT.toMillis(), TimeUnit.MILLISECONDS);
      return Response.json(receipt).withStatus(receipt.complete() ? 200 : INCOMPLETE);
    } catch (TimeoutException _) {
      return Response.json(Map.of("state", "running")).withStatus(202);
    } catch (ExecutionException e) {
      forget(key);
      if (e.getCause() instanceof ClientCall.GivenUp givenUp) {
        throw givenUp;
      }
      throw Parallel.explain(e);
    }
  }

  private synchronized Future<ErasureReceipt> begin(Key key, String by) {
    Future<ErasureReceipt> known = tries.get(key);
    if (known != null) {
      return known;
    }
    Eraser eraser = control.eraser();
    FutureTask<ErasureReceipt> task =
        new FutureTask<>(() -> eraser.erase(key.wanted().office(), key.wanted().id(), by));
    tries.put(key, task);
    if (tries.size() > REMEMBERED) {
      tries.pollFirstEntry();
    }
    ScopedValue.Carrier call = ScopedValue.where(ClientCall.CURRENT, ClientCall.CURRENT.get());
    Thread.startVirtualThread(() -> call.run(task));
    return task;
  }

  private synchronized void forget(Key key) {
    var _ = tries.remove(key);
  }
}
