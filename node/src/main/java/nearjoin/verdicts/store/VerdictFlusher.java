package nearjoin.verdicts.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.VerdictLog;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.verdicts.model.Subject;
import nearjoin.verdicts.model.VerdictEvent;
import nearjoin.verdicts.model.VerdictFile;
import nearjoin.verdicts.model.VerdictView;

/**
 * The leader's step that moves the log's events into a file. The file takes in the newest files
 * that are no larger than what it has so far, so an event is rewritten a few times at most.
 */
public record VerdictFlusher(StoreContext context, VerdictFiles files) {
  /** About 2,000 events. */
  private static final int BYTES_WORTH_A_FILE = 256 << 10;

  /** Merging takes about five times as much heap. */
  private static final long MOST_FILE_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);

  /** Says whether it was due. An erased note leaves the files at once. */
  public boolean flushIfDue(VerdictView view) throws InterruptedException {
    return flushFrom(BYTES_WORTH_A_FILE, view);
  }

  /** The same, but only when the log has half of the events that it may hold. */
  public boolean flushIfUrgent(VerdictView view) throws InterruptedException {
    return flushFrom(VerdictLog.MOST_RECENT_BYTES / 2, view);
  }

  private boolean flushFrom(int recentBytes, VerdictView view) throws InterruptedException {
    Set<Subject.Key> erased =
        view.recentRows()
            .map(row -> row.decode().event())
            .filter(event -> event.kind() == VerdictEvent.Kind.NOTES_ERASED)
            .map(VerdictEvent::key)
            .collect(Collectors.toSet());
    if (view.head().recentBytes() < recentBytes && erased.isEmpty()) {
      return false;
    }
    Map<Long, VerdictFile.Row> blanked = new HashMap<>();
    erased.stream()
        .flatMap(key -> view.history(key).events().stream())
        .forEach(
            it -> blanked.put(it.serial(), VerdictFile.Row.of(it.serial(), it.event().encode())));

    List<VerdictFile> older = new ArrayList<>(view.files());
    List<VerdictFile> merged = new ArrayList<>();
    for (long bytes = view.head().recentBytes();
        !older.isEmpty()
            && older.getLast().bytes() <= 2 * bytes
            && bytes + older.getLast().bytes() <= MOST_FILE_BYTES; ) {
      bytes += older.getLast().bytes();
      merged.add(older.removeLast());
    }
    List<String> digests = new ArrayList<>();
    for (VerdictFile file : older) {
      List<VerdictFile.Row> affected = new ArrayList<>();
      erased.forEach(key -> file.addAnchoredAt(key.anchor(), affected));
      digests.add(affected.isEmpty() ? file.file().digest() : write(file.rows(), blanked, view));
    }
    digests.add(
        write(
            Stream.concat(merged.stream().flatMap(VerdictFile::rows), view.recentRows()),
            blanked,
            view));

    long version = view.head().filesVersion();
    files.replicate(
        digests.stream().filter(it -> !view.head().files().contains(it)).toList(), version);
    context.log().append(new Entry.FlushVerdicts(version, view.serial(), digests));
    return true;
  }

  private String write(
      Stream<VerdictFile.Row> rows, Map<Long, VerdictFile.Row> replaced, VerdictView view)
      throws InterruptedException {
    return files.add(
        VerdictFile.encode(rows.map(row -> replaced.getOrDefault(row.serial(), row))),
        view.head().filesVersion());
  }
}
