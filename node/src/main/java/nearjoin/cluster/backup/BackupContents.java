package nearjoin.cluster.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.disk.Containment;
import nearjoin.results.legacy.WholeResultFile;
import nearjoin.results.segment.Manifests;

/**
 * What a backup of the voters really holds.
 *
 * @param lacking the kept runs whose results no voter had when it was made
 * @param lackingEntities likewise the digests of tables of entities
 */
public record BackupContents(
    BackupArchive archive,
    SavedState saved,
    LogState state,
    List<Long> lacking,
    Set<String> lackingEntities) {
  /** Checks every file of the archive. */
  public static BackupContents of(BackupArchive archive) throws IOException, InterruptedException {
    SavedState saved = archive.state();
    LogState state = saved.state();
    Set<String> results =
        state.runs().kept().stream().map(run -> run.facts().digest()).collect(Collectors.toSet());
    Set<String> present = new HashSet<>();
    Map<String, Set<String>> parts = new HashMap<>();
    archive.forEachFile(
        (entry, content) -> {
          present.add(entry.digest());
          if (results.contains(entry.digest())) {
            parts.put(
                entry.digest(),
                WholeResultFile.isOne(content) ? Set.of() : Manifests.decode(content).files());
          }
        });
    parts.values().removeIf(needed -> !present.containsAll(needed));
    return new BackupContents(
        archive,
        saved,
        state,
        state.runs().kept().stream()
            .filter(run -> !parts.containsKey(run.facts().digest()))
            .map(RunReport::run)
            .toList(),
        state.entityLog().tables().values().stream()
            .filter(table -> !present.contains(table))
            .collect(Collectors.toSet()));
  }

  /** The runs whose results are whole. */
  public List<Long> runs() {
    return state.runs().kept().stream()
        .map(RunReport::run)
        .filter(run -> !lacking.contains(run))
        .toList();
  }

  public long verdictEvents() {
    return state.verdictLog().head().serial() + state.verdicts().size();
  }

  public Containment compareWith(Path earlierFile, VerdictFolder.Digests digests)
      throws IOException, InterruptedException {
    BackupContents earlier = of(new BackupArchive(earlierFile));
    Containment history =
        state.wasRestoredFrom(earlier.saved.digest())
            ? Containment.PROVEN
            : compareHistory(earlier, digests);
    return history == Containment.PROVEN && lacksPartOf(earlier) ? Containment.UNKNOWN : history;
  }

  private boolean lacksPartOf(BackupContents earlier) {
    Set<String> onlyThere = earlier.heldEntities();
    onlyThere.removeAll(heldEntities());
    // Only the latest table carries on the ids of all earlier ones, even of runs no longer kept.
    boolean lacksLatest = state.entityLog().latest().filter(lackingEntities::contains).isPresent();
    return earlier.runs().stream().anyMatch(lacking::contains)
        || onlyThere.stream().anyMatch(it -> lacksLatest || lackingEntities.contains(it));
  }

  private Set<String> heldEntities() {
    Set<String> held = new HashSet<>(state.entityLog().tables().values());
    held.removeAll(lackingEntities);
    return held;
  }

  private Containment compareHistory(BackupContents backup, VerdictFolder.Digests digests)
      throws IOException, InterruptedException {
    LogState earlier = backup.state;
    long events = earlier.verdictLog().head().serial();
    if (state.roster().version() < earlier.roster().version()
        || state.verdictLog().head().serial() < events) {
      return Containment.DISPROVEN;
    }
    Optional<RunReport> last = earlier.runs().latestComplete();
    if (last.isEmpty()) {
      // Without a run, nothing tells one founding from another.
      return Containment.UNKNOWN;
    }
    Optional<RunReport> same = state.runs().find(last.get().run());
    if (same.isEmpty()) {
      boolean forgotten =
          state.runs().newest(1).stream().anyMatch(it -> it.run() > last.get().run());
      return forgotten ? Containment.UNKNOWN : Containment.DISPROVEN;
    } else if (same.get().requestedAtMillis() != last.get().requestedAtMillis()
        || same.get().state() != RunReport.State.COMPLETE) {
      return Containment.DISPROVEN;
    } else if (!state.isUnbrokenSince(earlier)) {
      return Containment.UNKNOWN;
    }
    // Voters that all went back together cannot know it, and give the lost numbers to other events.
    return digestUpTo(events, digests) == backup.digestUpTo(events, digests)
        ? Containment.PROVEN
        : Containment.DISPROVEN;
  }

  private long digestUpTo(long serial, VerdictFolder.Digests digests)
      throws IOException, InterruptedException {
    VerdictFolder.Digest digest = digests.upTo(serial, state.verdictLog().head());
    archive.forEachFile(
        (entry, content) -> {
          if (entry.kind() == BackupEntry.Kind.VERDICTS) {
            digest.addFile(content);
          }
        });
    return digest.value();
  }
}
