package nearjoin.net.pki;

import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/** An identity that follows its files, so that a renewed certificate needs no restart. */
public final class RenewableIdentity implements Supplier<Identity> {
  private static final System.Logger LOG = System.getLogger(RenewableIdentity.class.getName());

  private final KeyFiles files;
  private final Supplier<Identity> reader;
  private List<Long> readAtTimes;
  private Identity current;
  private @Nullable String complaint;

  /**
   * @param reader reads the files, and throws if they will not do
   */
  public RenewableIdentity(KeyFiles files, Supplier<Identity> reader) {
    this.files = files;
    this.reader = reader;
    readAtTimes = modificationTimes();
    current = reader.get();
  }

  public static RenewableIdentity of(KeyFiles files) {
    return new RenewableIdentity(files, () -> Identity.read(files));
  }

  /** The same object until the files change. While they are half copied, the old one stays. */
  @Override
  public synchronized Identity get() {
    List<Long> times = modificationTimes();
    if (!times.equals(readAtTimes)) {
      try {
        current = reader.get();
        readAtTimes = times;
        complaint = null;
      } catch (NearjoinException e) {
        if (!Objects.equals(e.getMessage(), complaint)) {
          LOG.log(Level.WARNING, "{0} The earlier certificate stays in use.", e.getMessage());
        }
        complaint = e.getMessage();
      }
    }
    return current;
  }

  private List<Long> modificationTimes() {
    return List.of(
        files.certificate().toFile().lastModified(), files.key().toFile().lastModified());
  }
}
