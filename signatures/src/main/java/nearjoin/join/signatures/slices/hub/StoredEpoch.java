package nearjoin.join.signatures.slices.hub;

import java.nio.file.Path;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.runtime.Epochs;

/**
 * Keeps a slice's entry in the node's {@link Epochs} across restarts, since a former head may
 * return at any time. Obeying it could delete segments and cost a resend, though never a pair.
 */
record StoredEpoch(Epochs epochs, long planDigest, int cell, Disk disk, Path folder) {
  private static final FileFormat FORMAT = new FileFormat("slice epoch", 1);

  /**
   * Tells the node of the stored one, and returns it. It is 0 if the file is missing or damaged.
   */
  long recall() {
    try {
      long stored = file().exists() ? new ByteReader(file().read()).number() : 0;
      var _ = stored == 0 || epochs.advance(planDigest, cell, stored);
      return stored;
    } catch (NearjoinException _) {
      return 0;
    }
  }

  /** Throws {@code SUPERSEDED} if the node has heard of a later head. */
  void admit(long epoch) {
    long stored = recall();
    if (!epochs.advance(planDigest, cell, epoch)) {
      throw new NearjoinException(ErrorCode.SUPERSEDED, "Another hub has taken over the cell.");
    } else if (epoch > stored) {
      file().write(new ByteWriter().number(epoch).toBytes());
    }
  }

  private SealedFile file() {
    return new SealedFile(disk, folder.resolve("epoch"), FORMAT);
  }
}
