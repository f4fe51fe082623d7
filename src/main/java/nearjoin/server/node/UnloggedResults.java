package nearjoin.server.node;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps results that the run log has forgotten. A voter deletes the result files that its log does
 * not name, so it notes the last publication outside the log. If the log ever comes back without
 * that one, the files are first linked into {@code results.kept-N}.
 */
final class UnloggedResults {
  private static final System.Logger LOG = System.getLogger(UnloggedResults.class.getName());

  private final Path results;
  private final SealedFile file;
  private @Nullable Publication noted;

  private record Publication(
      @JsonProperty("run") long run, @JsonProperty("finishedAtMillis") long finishedAtMillis) {
    static final Publication NONE = new Publication(0, 0);

    static Publication of(RunReport report) {
      return new Publication(report.run(), report.finishedAtMillis());
    }
  }

  UnloggedResults(NodeContext parts) {
    results = parts.resultsFolder();
    Path path = parts.data().resolve("last-publication");
    file = new SealedFile(parts.disk(), path, new FileFormat("last-publication", 1));
  }

  /** Call it when the log has caught up, and before any result is deleted. */
  synchronized void keepIfForgotten(LogState state) {
    List<RunReport> remembered = state.runs().newest(Integer.MAX_VALUE);
    boolean forgotten =
        saved()
            .map(last -> !last.equals(Publication.NONE) && isMissing(last, remembered))
            .orElse(remembered.isEmpty());
    if (forgotten) {
      keep();
    }
    noted = null;
    note(state.runs().latestComplete());
  }

  /** Call it only for a log that has caught up. */
  synchronized void note(Optional<RunReport> latest) {
    Publication now = latest.map(Publication::of).orElse(Publication.NONE);
    if (!now.equals(noted)) {
      file.write(ControlCodec.encode(now));
      noted = now;
    }
  }

  /** The reports of old runs are dropped in the ordinary course. */
  private static boolean isMissing(Publication last, List<RunReport> newestFirst) {
    return newestFirst.stream().map(Publication::of).noneMatch(last::equals)
        && (newestFirst.isEmpty() || newestFirst.getLast().run() <= last.run());
  }

  private Optional<Publication> saved() {
    try {
      return Optional.of(ControlCodec.decode(file.read(), Publication.class));
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.NOT_FOUND || e.code() == ErrorCode.DAMAGED) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private void keep() {
    Path kept = unusedName();
    try (Stream<Path> tree = Files.isDirectory(results) ? Files.walk(results) : Stream.empty()) {
      List<Path> files = tree.filter(Files::isRegularFile).toList();
      for (Path source : files) {
        Path link = kept.resolve(results.relativize(source));
        Files.createDirectories(link.getParent());
        Files.createLink(link, source);
      }
      if (!files.isEmpty()) {
        LOG.log(Level.WARNING, "The run log has lost runs. Their results are kept in {0}.", kept);
      }
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(kept, e);
    }
  }

  private Path unusedName() {
    return Stream.iterate(0, number -> number + 1)
        .map(number -> results.resolveSibling(results.getFileName() + ".kept-" + number))
        .filter(Files::notExists)
        .findFirst()
        .orElseThrow();
  }
}
