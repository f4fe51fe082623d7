package nearjoin.server.node.membership;

import java.io.File;
import java.io.IOException;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The hardware addresses of a machine's network cards, which a cloned machine gets anew.
 *
 * @param inUse those of the cards that have an IP address, first card first
 * @param all those of idle cards too, such as one whose link is down
 */
public record NetworkCards(List<String> inUse, Set<String> all) {
  /** The JDK lists only the cards that have an IP address. */
  private static final Path LINUX_CARDS = Path.of("/sys/class/net");

  public static NetworkCards ofThisMachine() {
    List<String> inUse = new ArrayList<>();
    try {
      for (NetworkInterface card :
          NetworkInterface.networkInterfaces()
              .sorted(Comparator.comparingInt(NetworkInterface::getIndex))
              .toList()) {
        Optional.ofNullable(card.getHardwareAddress())
            .ifPresent(address -> inUse.add(HexFormat.of().formatHex(address)));
      }
    } catch (SocketException _) {
      // The machine has none.
    }
    Set<String> all = new TreeSet<>(inUse);
    for (File card : Objects.requireNonNullElse(LINUX_CARDS.toFile().listFiles(), new File[0])) {
      try {
        all.add(Files.readString(card.toPath().resolve("address")).strip().replace(":", ""));
      } catch (IOException _) {
        // Not every entry there is a card.
      }
    }
    return new NetworkCards(inUse, all);
  }

  /**
   * Whether this is the machine that had those in use. Only its first card counts by itself, since
   * a later one may be a virtual bridge whose address a clone keeps.
   */
  public boolean wereOnce(List<String> earlier) {
    return earlier.isEmpty()
        || all.contains(earlier.getFirst())
        || (!inUse.isEmpty() && earlier.containsAll(inUse));
  }
}
