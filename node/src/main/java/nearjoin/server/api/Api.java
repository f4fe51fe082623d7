package nearjoin.server.api;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import nearjoin.cluster.log.Roster;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.NodeConfig;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Credentials;
import nearjoin.net.pki.TlsContexts;
import nearjoin.records.store.RecordStore;
import nearjoin.server.api.admin.CredentialEndpoints;
import nearjoin.server.api.admin.EnrolmentEndpoints;
import nearjoin.server.api.admin.LogReceipts;
import nearjoin.server.api.admin.MemberEndpoints;
import nearjoin.server.api.admin.MetricsEndpoints;
import nearjoin.server.api.admin.NodeEndpoints;
import nearjoin.server.api.admin.StatusEndpoint;
import nearjoin.server.api.admin.TrailEndpoint;
import nearjoin.server.api.admin.VoterBackupEndpoints;
import nearjoin.server.api.admin.WebhookEndpoints;
import nearjoin.server.api.http.ApiServer;
import nearjoin.server.api.http.Router;
import nearjoin.server.api.records.CheckEndpoint;
import nearjoin.server.api.records.ErasureEndpoint;
import nearjoin.server.api.records.OfficeReceipts;
import nearjoin.server.api.records.RecordEndpoints;
import nearjoin.server.api.records.SourceEndpoints;
import nearjoin.server.api.results.AuditEndpoint;
import nearjoin.server.api.results.EntityEndpoints;
import nearjoin.server.api.results.ExportEndpoints;
import nearjoin.server.api.results.PageEndpoints;
import nearjoin.server.api.results.ProfileEndpoints;
import nearjoin.server.api.results.ResultEndpoints;
import nearjoin.server.api.results.Reviews;
import nearjoin.server.api.results.RunEndpoints;
import nearjoin.server.api.results.SettingsEndpoints;
import nearjoin.server.api.results.SuggestionEndpoint;
import nearjoin.server.api.results.TrialEndpoint;
import nearjoin.server.api.results.VerdictEndpoints;
import nearjoin.server.enrolment.Enrolment;
import nearjoin.server.node.Node;
import nearjoin.server.trail.AuditTrail;

/** Puts a node's endpoints together. */
public final class Api {
  private Api() {}

  public static ApiServer serve(Node node, NodeConfig config) {
    SSLContext tls = config.https() == null ? null : TlsContexts.server(config.https());
    try {
      return new ApiServer(
          config.http().resolve(), tls, credentials(node, config), routes(node, config));
    } catch (IOException e) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "The API cannot listen on "
              + config.http()
              + ": "
              + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
          e);
    }
  }

  public static Router routes(Node node, NodeConfig config) {
    AuditTrail trail = node.trail();
    Router router = new Router(trail::add);
    router.logChangesIn(node::runLog);
    router.watchDisk(node::hungDisk);
    router.addReceipts(new LogReceipts(node.stamp().cluster(), node::runLog));
    new TrailEndpoint(trail).addTo(router);
    new CredentialEndpoints(node.credentials()).addTo(router);
    new NodeEndpoints(node).addTo(router);
    new MetricsEndpoints(node).addTo(router);
    if (node.isHub()) {
      router.refuseRecordCalls(Roster.hasNoRecords(node.office()));
    } else {
      addRecords(router, node);
    }
    new RunEndpoints(node.control()).addTo(router);
    new StatusEndpoint(node.control()).addTo(router);
    new SettingsEndpoints(node.control()).addTo(router);
    new MemberEndpoints(node.office(), node.control(), node::trust).addTo(router);
    new EnrolmentEndpoints(node, config, new Enrolment(node, config, trail::add)).addTo(router);
    new ErasureEndpoint(node.control()).addTo(router);
    new WebhookEndpoints(node.control()).addTo(router);
    new VoterBackupEndpoints(node.control()).addTo(router);
    addReview(router, node, credentials(node, config));
    new AuditEndpoint(node).addTo(router);
    new ProfileEndpoints(node).addTo(router);
    new TrialEndpoint(node).addTo(router);
    new SuggestionEndpoint(node).addTo(router);
    return router;
  }

  static void addRecords(Router router, Node node) {
    new RecordEndpoints(
            node.office(),
            () -> writableStore(node),
            () -> readableStore(node),
            node::lackOfWitnesses,
            node::awaitReported,
            node::backup,
            node.sources(),
            run -> node.control().watchRun(run, Duration.ZERO).report())
        .addTo(router);
    router.addReceipts(new OfficeReceipts(node.stamp(), node::vouchedHead, node::notePresented));
    new CheckEndpoint(node.office(), node::check, () -> readableStore(node), node.sources())
        .addTo(router);
    new SourceEndpoints(node.office(), () -> witnessedStore(node), node.sources()).addTo(router);
  }

  static void addReview(Router router, Node node, Credentials credentials) {
    Reviews reviews = new Reviews(node);
    new ResultEndpoints(reviews).addTo(router);
    new VerdictEndpoints(reviews, credentials).addTo(router);
    new EntityEndpoints(reviews, node.control()).addTo(router);
    new ExportEndpoints(reviews).addTo(router);
    PageEndpoints.addTo(router);
  }

  public static Credentials credentials(Node node, NodeConfig config) {
    return new Credentials.Either(new CredentialFile(config.credentials()), node.credentials());
  }

  /** A pass that finds nothing to send vouches for writes that may have been refused before. */
  private static RecordStore witnessedStore(Node node) throws InterruptedException {
    node.awaitReported();
    return readableStore(node);
  }

  private static RecordStore readableStore(Node node) throws InterruptedException {
    node.requireReadable();
    return node.store();
  }

  private static RecordStore writableStore(Node node) throws InterruptedException {
    node.requireWritable();
    return node.store();
  }
}
