package nearjoin.server.api.http;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.trail.TrailEntry;

/** The API's routes. In a path such as {@code /v1/runs/{run}}, braces stand for one segment. */
public final class Router {
  /** Answers one route. A {@link NearjoinException} becomes a JSON error with its code. */
  public interface Handler {
    Response handle(Request request) throws IOException, InterruptedException;
  }

  private final List<Route> routes = new ArrayList<>();
  private final List<ReceiptIssuer> issuers = new ArrayList<>();
  private final Consumer<TrailEntry> trail;
  private ClusterChanges changes = new ClusterChanges(Optional::empty);
  private Optional<NearjoinException> whyNoRecords = Optional.empty();
  private Supplier<Optional<NearjoinException>> hungDisk = Optional::empty;

  /** For a stand-in, which keeps no audit trail. */
  public Router() {
    this(_ -> {});
  }

  public Router(Consumer<TrailEntry> trail) {
    this.trail = trail;
  }

  Consumer<TrailEntry> trail() {
    return trail;
  }

  /** Gives it the run log, for the times when the node is a voter. */
  public void logChangesIn(Supplier<Optional<RunLog>> log) {
    changes = new ClusterChanges(log);
  }

  /** For a node that lacks most routes under {@code /v1/offices}, and should say why. */
  public void refuseRecordCalls(NearjoinException why) {
    whyNoRecords = Optional.of(why);
  }

  Optional<NearjoinException> whyNoRecords() {
    return whyNoRecords;
  }

  /** While this gives a reason, changes are refused, and so are calls that take long. */
  public void watchDisk(Supplier<Optional<NearjoinException>> whyHung) {
    hungDisk = whyHung;
  }

  Supplier<Optional<NearjoinException>> hungDisk() {
    return hungDisk;
  }

  /** It sees every call that has a credential. */
  public void addReceipts(ReceiptIssuer issuer) {
    issuers.add(issuer);
  }

  List<ReceiptIssuer> issuers() {
    return List.copyOf(issuers);
  }

  ClusterChanges changes() {
    return changes;
  }

  public Route get(String path, Access access, Handler handler) {
    return add(new Route("GET", path, access, handler));
  }

  public Route post(String path, Access access, Handler handler) {
    return add(new Route("POST", path, access, handler));
  }

  public Route put(String path, Access access, Handler handler) {
    return add(new Route("PUT", path, access, handler));
  }

  public Route patch(String path, Access access, Handler handler) {
    return add(new Route("PATCH", path, access, handler));
  }

  public Route delete(String path, Access access, Handler handler) {
    return add(new Route("DELETE", path, access, handler));
  }

  /** In the order of registration, which is the order of matching. */
  public List<Route> routes() {
    return List.copyOf(routes);
  }

  private Route add(Route route) {
    routes.add(route);
    return route;
  }
}
