package nearjoin.server.node.credentials;

import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.CredentialTable;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.access.HashedCredential;
import nearjoin.server.node.context.ClusterCopies;
import nearjoin.server.node.context.NodeContext;

/**
 * This node's share of the cluster's credentials, in memory and on disk. A change holds in memory
 * at once, but counts as made only when {@link #save} has returned.
 */
final class SavedCredentials {
  private static final System.Logger LOG = System.getLogger(SavedCredentials.class.getName());

  private final SealedFile file;
  private final AtomicLong tickets = new AtomicLong();
  private volatile List<HashedCredential> share;
  private volatile int tag;
  private long shareTicket;
  private boolean unsaved;

  SavedCredentials(NodeContext context) {
    Path path = context.data().resolve(ClusterCopies.CREDENTIALS);
    file = new SealedFile(context.disk(), path, new FileFormat("credentials", 1)).ownerOnly();
    share = read();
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
      file.write(ControlCodec.encode(new CredentialCalls.Share(share)));
      unsaved = false;
    }
  }

  private List<HashedCredential> read() {
    try {
      return file.exists()
          ? Objects.requireNonNull(
              ControlCodec.decode(file.read(), CredentialCalls.Share.class).credentials())
          : List.of();
    } catch (NearjoinException e) {
      LOG.log(Level.WARNING, "{0} The voters will send the credentials again.", e.getMessage());
      return List.of();
    }
  }
}
