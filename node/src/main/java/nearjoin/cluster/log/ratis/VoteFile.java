package nearjoin.cluster.log.ratis;

import java.lang.System.Logger.Level;
import java.nio.file.Path;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.NearjoinException;

/** The last term in which {@link VoteRequestHandler} cast a vote that Ratis knows nothing of. */
final class VoteFile {
  private static final System.Logger LOG = System.getLogger(VoteFile.class.getName());
  private static final FileFormat FORMAT = new FileFormat("vote", 1);

  private final SealedFile file;
  private volatile long term;

  /**
   * A damaged file is one more way for a disk to forget, which the {@link RecoveryProtocol} covers.
   */
  VoteFile(Path folder) {
    file = new SealedFile(Disk.REAL, folder.resolve("vote"), FORMAT);
    try {
      term = file.exists() ? ControlCodec.decode(file.read(), Long.class) : 0;
    } catch (NearjoinException e) {
      LOG.log(Level.WARNING, "{0} The other voters make up for it.", e.getMessage());
    }
  }

  long term() {
    return term;
  }

  /** Returns once the vote is durable. */
  void spend(long newTerm) {
    file.write(ControlCodec.encode(newTerm));
    term = newTerm;
  }
}
