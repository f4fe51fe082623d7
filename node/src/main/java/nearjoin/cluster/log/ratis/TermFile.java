package nearjoin.cluster.log.ratis;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;

/**
 * The file in which Ratis keeps its term and vote. Ratis moves a new one into place even if writing
 * it failed, so a full disk leaves it empty. That costs no entry, and the {@link RecoveryProtocol}
 * already treats every starting voter as one that may have forgotten its term and vote.
 */
final class TermFile {
  private static final Pattern TERM = Pattern.compile("term=([0-9]{1,18}|[1-8][0-9]{18})");
  private static final Pattern VOTE = Pattern.compile("votedFor=[\\w.-]*");

  private TermFile() {}

  /** Comes before Ratis opens the folder. A write that fails here is repeated at the next try. */
  static void resetIfUnreadable(Path current) throws IOException {
    Path file = current.resolve("raft-meta");
    if (Files.isDirectory(current) && !isReadable(file)) {
      Files.writeString(file, "term=0\nvotedFor=\n");
    }
  }

  /** Raft's term is never below that of an entry. */
  static void raiseTo(long term, RaftStorage storage) throws IOException {
    if (storage.getMetadataFile().getMetadata().getTerm() < term) {
      storage.getMetadataFile().persist(RaftStorageMetadata.valueOf(term, null));
    }
  }

  private static boolean isReadable(Path file) throws IOException {
    try {
      List<String> lines =
          Files.readAllLines(file, StandardCharsets.ISO_8859_1).stream()
              .filter(line -> !line.startsWith("#") || !line.chars().allMatch(c -> c < 128))
              .sorted()
              .toList();
      return lines.size() == 2
          && TERM.matcher(lines.getFirst()).matches()
          && VOTE.matcher(lines.getLast()).matches();
    } catch (NoSuchFileException _) {
      return false;
    }
  }
}
