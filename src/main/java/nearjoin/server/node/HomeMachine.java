package nearjoin.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.System.Logger.Level;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.NearjoinException;

/**
 * The machine and folder in which this office's records were last known to be the office's own. A
 * copy elsewhere so knows that it is one, even while nobody can reach the original.
 */
final class HomeMachine {
  private static final System.Logger LOG = System.getLogger(HomeMachine.class.getName());

  private final SealedFile file;
  private final byte[] here;
  private volatile boolean isHere;

  /**
   * @param newDisk whether the node has neither records nor a roster, and so is a copy of nothing
   */
  HomeMachine(NodeContext context, boolean newDisk) {
    file = new SealedFile(context.disk(), context.homeFile(), new FileFormat("home", 1));
    here = (hardwareAddress() + " " + context.data().toAbsolutePath().normalize()).getBytes(UTF_8);
    isHere = isSaved();
    if (newDisk) {
      confirm();
    }
  }

  boolean isHere() {
    return isHere;
  }

  /** If that cannot be saved, the next start only has to ask again. */
  synchronized void confirm() {
    if (!isHere) {
      isHere = true;
      try {
        file.write(here);
      } catch (NearjoinException e) {
        LOG.log(Level.WARNING, e.getMessage());
      }
    }
  }

  private boolean isSaved() {
    try {
      return Arrays.equals(file.read(), here);
    } catch (NearjoinException _) {
      return false;
    }
  }

  /** The first network card's, which a cloned machine gets anew. Empty if there is none. */
  private static String hardwareAddress() {
    try {
      List<NetworkInterface> cards =
          NetworkInterface.networkInterfaces()
              .sorted(Comparator.comparingInt(NetworkInterface::getIndex))
              .toList();
      for (NetworkInterface card : cards) {
        byte[] address = card.getHardwareAddress();
        if (address != null) {
          return HexFormat.of().formatHex(address);
        }
      }
      return "";
    } catch (SocketException _) {
      return "";
    }
  }
}
