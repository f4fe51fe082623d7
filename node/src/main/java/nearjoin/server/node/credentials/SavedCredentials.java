package nearjoin.server.node.credentials;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import nearjoin.cluster.log.CredentialTable;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.config.access.HashedCredential;
import nearjoin.server.node.context.ClusterCopies;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.context.StateFile;

/**
 * This node's share of the cluster's credentials, in memory and on disk. A change holds in memory
 * at once, but counts as made only when {@link #save} has returned.
 */
final class SavedCredentials {
  private static final FileFormat FORMAT = new FileFormat("credentials", 1);

  private final StateFile<CredentialCalls.Share> file;
  private final AtomicLong tickets = new AtomicLong();
  private volatile List<HashedCredential> share;
  private volatile int tag;
  private long shareTicket;
  private boolean unsaved;

  SavedCredentials(NodeContext context) {
    Path path = context.data().resolve(ClusterCopies.CREDENTIALS);
    file =
        StateFile.of(
            CredentialCalls.Share.class,
            List.of(new SealedFile(context.disk(), path, FORMAT).ownerOnly()));
    share =
        file.intactCopies().findFirst().map(CredentialCalls.Share::credentials).orElse(List.of());
    tag = CredentialTable.tag(share);
  }

  List<HashedCredential> get() {
    return share;
  }

  int tag() {
    return tag;
  }

  /** Taken before asking, so that a slow answer never replaces that to a later question. */
  long ticket() {
    return tickets.incrementAndGet();
  }

  synchronized void take(long ticket, List<HashedCredential> answer) {
    if (ticket > shareTicket) {
      shareTicket = ticket;
      if (!answer.equals(share)) {
        share = answer;
        tag = CredentialTable.tag(answer);
        unsaved = true;
      }
    }
  }

  /** Throws unless the disk holds what the memory does. */
  synchronized void save() {
    if (unsaved) {
      file.save(new CredentialCalls.Share(share));
      unsaved = false;
    }
  }
}
