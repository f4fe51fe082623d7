package nearjoin.join.signatures.standby;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import nearjoin.common.disk.SealedOutput;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.runtime.ManifestFolder;

/** A manifest on its way to the disk. Its size follows the head's heap, and not this node's. */
final class ArrivingManifest implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(ArrivingManifest.class.getName());

  private final SealedOutput file;
  private final HashStream64 hash = Hashing.xxh3_64().hashStream();
  private long bytes;

  ArrivingManifest(ManifestFolder folder) {
    file = folder.beginManifest();
  }

  void add(byte[] piece) {
    file.write(piece);
    hash.putBytes(piece);
    bytes += piece.length;
  }

  long bytes() {
    return bytes;
  }

  long hash() {
    return hash.getAsLong();
  }

  void commit() {
    file.commit();
  }

  /** Discards it unless it is committed. A file that stays behind is replaced by the next. */
  @Override
  public void close() {
    try {
      file.close();
    } catch (NearjoinException e) {
      LOG.log(System.Logger.Level.WARNING, e.getMessage());
    }
  }
}
