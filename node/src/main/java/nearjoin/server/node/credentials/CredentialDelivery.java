package nearjoin.server.node.credentials;

import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.concurrent.Parallel;
import nearjoin.server.node.context.ClusterCopies;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.Announcer;
import nearjoin.server.node.voter.VoterLifecycle;

/** Has members fetch their share of the credentials. A debt's number counts the revocations. */
public final class CredentialDelivery implements Announcer.Topic {
  private final NodeContext context;

  private CredentialDelivery(NodeContext context) {
    this.context = context;
  }

  public static Announcer start(NodeContext context, VoterLifecycle voter) {
    Announcer announcer =
        new Announcer(
            context.office() + " delivers credentials",
            new CredentialDelivery(context),
            context.timing(),
            voter::caughtUpLog);
    if (Files.exists(context.data().resolve(ClusterCopies.CREDENTIALS))) {
      // Such a log lists no debts, and this voter's own list went when it stopped.
      announcer.oweAllIf(roster -> roster.clusterVersion() < Release.SECOND_VERSION);
    }
    return announcer;
  }

  @Override
  public Map<String, Long> debts(RunLog log) {
    return log.read(state -> state.credentials().debts().owed());
  }

  @Override
  public Parallel.Asker<Call.Nothing> beginRound() {
    return member ->
        CredentialCalls.CHANGED.ask(
            context.transport(), member, Call.Nothing.NOTHING, context.timing().briefPatience());
  }

  @Override
  public List<Entry> receipts(Map<String, Long> paid) {
    return List.of(new Entry.CredentialsDelivered(paid));
  }
}
