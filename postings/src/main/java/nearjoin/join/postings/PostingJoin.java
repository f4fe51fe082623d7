package nearjoin.join.postings;

import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.Join;
import nearjoin.join.OpenRuns;
import nearjoin.join.RunControl;
import nearjoin.records.store.Position;

/**
 * The posting protocol, as the rest of the system knows it. It has one open run, and needs all of
 * its cutoffs.
 *
 * @param patience after this long without a cutoff, an office counts as absent
 */
public record PostingJoin(OneRunJoin join, String self, Duration patience)
    implements Join, AutoCloseable {

  @Override
  public Completed run(OpenRuns runs, RunControl control) throws InterruptedException {
    if (!control.awaitCutoffs(patience)) {
      try (ExecutorService meanwhile = Executors.newVirtualThreadPerTaskExecutor()) {
        try {
          meanwhile.execute(() -> giveHeadStart(runs, control));
          var _ = control.awaitCutoffs(ChronoUnit.FOREVER.getDuration());
        } finally {
          meanwhile.shutdownNow();
        }
      }
    }
    control.report("join", List.of(), Map.of());
    RunInput input = inputOf(runs.window(), runs.base());
    return new Completed(input.run(), join.run(input, control));
  }

  /** Owners hold only bits of hashes, which later runs replace. */
  @Override
  public void forget(String office) throws IOException, InterruptedException {
    if (office.equals(self)) {
      join.forgetOwnRecords();
    }
  }

  @Override
  public void close() throws Exception {
    if (join instanceof AutoCloseable closeable) {
      closeable.close();
    }
  }

  /** The offices that are there get on with what they can do without the others. */
  private void giveHeadStart(OpenRuns runs, RunControl control) {
    try {
      OpenRuns.Window window = runs.window();
      RunInput present = inputOf(window, runs.base());
      Set<String> absent = new TreeSet<>(window.offices());
      absent.removeAll(present.cutoffs().keySet());
      join.headStart(present, absent, new Unseen(control));
    } catch (InterruptedException | NearjoinException _) {
      // The run itself does what is left, and meets any fault again.
    }
  }

  private static RunInput inputOf(OpenRuns.Window window, Optional<OpenRuns.Base> base) {
    OpenRuns.Run run = window.runs().getLast();
    return new RunInput(
        run.number(),
        window.settings(),
        run.cutoffs(),
        window.pool().candidates().stream().filter(it -> run.cutoffs().containsKey(it)).toList(),
        base.map(PostingJoin::baseOf).orElse(null),
        window.atThirdVersion(),
        window.atFourthVersion(),
        window.atFifthVersion());
  }

  private static RunInput.Base baseOf(OpenRuns.Base base) {
    NavigableMap<String, Position> cutoffs = new TreeMap<>();
    base.cutoffs().forEach((office, cutoff) -> cutoffs.put(office, cutoff.position()));
    return new RunInput.Base(cutoffs, base.result().blocks(), base.checkpoint());
  }

  /** Reports nothing, so that the status goes on naming the absent offices. */
  private record Unseen(RunControl control) implements RunControl {
    @Override
    public boolean awaitCutoffs(Duration limit) throws InterruptedException {
      return control.awaitCutoffs(limit);
    }

    @Override
    public Optional<byte[]> decision(String key) {
      return control.decision(key);
    }

    @Override
    public void decide(String key, byte[] value) throws InterruptedException {
      control.decide(key, value);
    }

    @Override
    public void saveFile(String name, byte[] content) throws InterruptedException {
      control.saveFile(name, content);
    }

    @Override
    public Optional<byte[]> file(String name) throws InterruptedException {
      return control.file(name);
    }

    @Override
    public void report(String phase, List<String> owners, Map<String, String> awaited) {}
  }
}
