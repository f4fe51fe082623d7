package nearjoin.cluster.verdicts;

import java.util.stream.Stream;
import nearjoin.cluster.log.RunLog;

/** What a voter has stored about verdicts, beyond what its API tells. */
public final class StoredWords {
  private StoredWords() {}

  public static RunLog logOf(VerdictStore store) {
    return store.context().log();
  }

  /** Whether the leader has fetched the digests of every word. */
  public static boolean areAllRecorded(VerdictStore store) throws InterruptedException {
    return store
        .view()
        .changedAfter(0)
        .flatMap(it -> it.standing().stream())
        .allMatch(it -> it.isErased() || it.byField().isPresent());
  }

  /** In the files and the log's state, as they lie there. */
  public static long digestsOnDisk(VerdictStore store) throws InterruptedException {
    VerdictView view = store.view();
    return Stream.concat(view.files().stream().flatMap(VerdictFile::rows), view.recentRows())
        .flatMap(row -> row.decode().event().facts().stream())
        .filter(Fact::isADigest)
        .count();
  }
}
