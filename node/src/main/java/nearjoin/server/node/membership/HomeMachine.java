package nearjoin.server.node.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Files;
import java.util.List;
import java.util.function.Supplier;
import nearjoin.common.disk.FileFormat;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.context.StateFile;

/**
 * The machine and folder in which this office's records were last known to be the office's own. A
 * copy elsewhere so knows that it is one, even while nobody can reach the original. It is noted on
 * both disks, so that it outlasts either:
 *
 * <pre>
 * the cards in use, with commas between them   a space   the data folder
 * </pre>
 */
public final class HomeMachine {
  private static final String FILE_NAME = "home";

  private final StateFile<Home> file;
  private final String folder;
  private final Supplier<NetworkCards> cards;
  private volatile boolean isHere;

  /**
   * @param newDisk whether the node has neither records nor a roster, and so is a copy of nothing
   */
  public HomeMachine(NodeContext context, boolean newDisk) {
    this(context, newDisk, NetworkCards::ofThisMachine);
  }

  HomeMachine(NodeContext context, boolean newDisk, Supplier<NetworkCards> cards) {
    this.cards = cards;
    file =
        new StateFile<>(
            context.onBothDisks(FILE_NAME, new FileFormat(FILE_NAME, 1)),
            Home::encode,
            Home::decode);
    folder = context.data().toAbsolutePath().normalize().toString();
    isHere =
        file.intactCopies()
            .findFirst()
            .filter(home -> home.folder().equals(folder) && cards.get().wereOnce(home.cards()))
            .isPresent();
    // Early releases saved a roster and no home, which is no sign of a copy.
    boolean neverNoted = !file.exists() && Files.exists(context.rosterFile());
    if (newDisk || neverNoted) {
      confirm();
    }
  }

  private record Home(List<String> cards, String folder) {
    byte[] encode() {
      return (String.join(",", cards) + " " + folder).getBytes(UTF_8);
    }

    static Home decode(byte[] bytes) {
      String text = new String(bytes, UTF_8);
      int space = text.indexOf(' ');
      List<String> cards = space == 0 ? List.of() : List.of(text.substring(0, space).split(","));
      return new Home(cards, text.substring(space + 1));
    }
  }

  boolean isHere() {
    return isHere;
  }

  /** If that cannot be saved, the next start only has to ask again. */
  synchronized void confirm() {
    isHere = true;
    save(new Home(cards.get().inUse(), folder));
  }

  /** The office is elsewhere now, or may be. No folder has the name that is noted. */
  synchronized void leave() {
    isHere = false;
    save(new Home(List.of(), "elsewhere"));
  }

  private void save(Home now) {
    // A card that is idle just now is still the machine's.
    file.trySave(
        now, home -> home.folder().equals(now.folder()) && home.cards().containsAll(now.cards()));
  }
}
