package nearjoin.server.node.office;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Optional;
import nearjoin.cluster.coordinator.OfficeCalls.CutoffRequest;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.context.StateFile;
import org.jspecify.annotations.Nullable;

/**
 * The last cutoff that this office gave. If most voters lose their disks, the run log goes back and
 * hands out run numbers again, under which the join has filed work on other records. This memory
 * sees to it that at one office, one number always means one run with one cutoff.
 */
public final class CutoffMemory {
  private static final FileFormat FORMAT = new FileFormat("last-cutoff", 1);

  private final StateFile<Given> file;
  private @Nullable Given last;

  /** A release without witnesses leaves {@code heedsWitnesses} out. */
  private record Given(
      @JsonProperty("run") long run,
      @JsonProperty("identity") long identity,
      @JsonProperty("position") Position position,
      @JsonProperty("heedsWitnesses") boolean heedsWitnesses) {}

  public CutoffMemory(NodeContext context) {
    file =
        StateFile.of(
            Given.class, List.of(new SealedFile(context.disk(), context.cutoffFile(), FORMAT)));
    last = file.intactCopies().findFirst().orElse(null);
  }

  /**
   * The cutoff given before for this run, if the store still holds it, or else the position now.
   * Empty if the run's number is not above that of another run seen here.
   */
  synchronized Optional<Position> give(CutoffRequest request, RecordStore store) {
    if (last != null && last.run() >= request.run() && last.identity() != request.identity()) {
      return Optional.empty();
    }
    if (last == null
        || last.run() < request.run()
        || !store.mayHold(last.position())
        // That cutoff may be from old disks, which a restore has since brought up to date.
        || (request.witnessed() != null && !last.heedsWitnesses())) {
      Given given = new Given(request.run(), request.identity(), store.position(), true);
      file.save(given);
      last = given;
    }
    return Optional.of(last.position());
  }

  public synchronized long lastRun() {
    return last == null ? 0 : last.run();
  }
}
