package nearjoin.server.node.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.node.context.NodeContext;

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
  private static final System.Logger LOG = System.getLogger(HomeMachine.class.getName());
  private static final String FILE_NAME = "home";

  private final List<SealedFile> files;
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
    files =
        Stream.of(context.homeFile(), context.mirror().resolve(FILE_NAME))
            .map(path -> new SealedFile(context.disk(), path, new FileFormat(FILE_NAME, 1)))
            .toList();
    folder = context.data().toAbsolutePath().normalize().toString();
    Optional<Home> saved = files.stream().flatMap(file -> read(file).stream()).findFirst();
    isHere =
        saved
            .filter(home -> home.folder().equals(folder) && cards.get().wereOnce(home.cards()))
            .isPresent();
    // Early releases saved a roster and no home, which is no sign of a copy.
    boolean neverNoted =
        files.stream().noneMatch(SealedFile::exists) && Files.exists(context.rosterFile());
    if (newDisk || neverNoted) {
      confirm();
    }
  }

  private record Home(List<String> cards, String folder) {}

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
    for (SealedFile file : files) {
      // A card that is idle just now is still the machine's.
      if (read(file)
          .filter(
              home -> home.folder().equals(now.folder()) && home.cards().containsAll(now.cards()))
          .isEmpty()) {
        try {
          file.write((String.join(",", now.cards()) + " " + now.folder()).getBytes(UTF_8));
        } catch (NearjoinException e) {
          LOG.log(Level.WARNING, e.getMessage());
        }
      }
    }
  }

  private static Optional<Home> read(SealedFile file) {
    try {
      String text = new String(file.read(), UTF_8);
      int space = text.indexOf(' ');
      List<String> cards = space == 0 ? List.of() : List.of(text.substring(0, space).split(","));
      return Optional.of(new Home(cards, text.substring(space + 1)));
    } catch (NearjoinException _) {
      return Optional.empty();
    }
  }
}
