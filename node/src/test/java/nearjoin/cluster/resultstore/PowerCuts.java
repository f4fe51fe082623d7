package nearjoin.cluster.resultstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FaultyDisk;
import nearjoin.common.error.NearjoinException;
import org.apache.commons.io.FileUtils;

/** Cuts a {@link LoneVoter}'s power at each disk operation of a step in turn. */
public final class PowerCuts {
  private PowerCuts() {}

  /** Something that a voter does. */
  public interface Step {
    void take(LoneVoter voter) throws Exception;
  }

  /**
   * Returns how many cuts there were.
   *
   * @param afterwards takes the restarted voter, after each cut and after one at the step's end
   */
  public static int atEachOperation(
      Path folder, Collection<String> offices, Step before, Step step, Step afterwards)
      throws Exception {
    MemoryLog prepared = LoneVoter.founded(offices);
    before.take(new LoneVoter(prepared, Disk.REAL, folder.resolve("before")));
    for (int operations = 0; ; operations++) {
      Path own = Files.createDirectories(folder.resolve("cut-" + operations));
      if (Files.exists(folder.resolve("before"))) {
        FileUtils.copyDirectory(folder.resolve("before").toFile(), own.toFile());
      }
      MemoryLog log = prepared.copy();
      FaultyDisk disk = new FaultyDisk(operations);
      disk.crashAfter(operations);
      try {
        step.take(new LoneVoter(log, disk, own));
      } catch (NearjoinException e) {
        assertThat(disk.hasCrashed()).as(e.toString()).isTrue();
      }
      boolean finished = !disk.hasCrashed();
      afterwards.take(new LoneVoter(log, disk.restarted(), own));
      if (finished) {
        return operations;
      }
    }
  }
}
