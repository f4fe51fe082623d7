package nearjoin.join.postings;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.logging.Handler;
import nearjoin.common.disk.Disk;
import nearjoin.common.identity.Stamps;
import nearjoin.faults.Folders;
import nearjoin.join.Join;
import nearjoin.join.RunControl;
import nearjoin.join.postings.messages.Tuning;
import nearjoin.net.transport.ForwardingTransport;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Rule;
import nearjoin.results.query.Result;
import nearjoin.results.update.ResultUpdate;

/** The join alone, on real stores and a network in memory, with a map in place of the run log. */
final class JoinRig implements AutoCloseable {
  final MemoryNetwork network = new MemoryNetwork(1);
  final SortedMap<String, RecordStore> stores = new TreeMap<>();
  final Map<String, String> awaited = new ConcurrentHashMap<>();
  final Map<String, byte[]> keptFiles = new HashMap<>();
  Map<String, String> notes = Map.of();
  Result result = Result.EMPTY;
  int updateBytes;

  private final Path folder;
  private final Tuning tuning;
  private final Map<String, PrefixJoin> joins = new ConcurrentHashMap<>();
  private RunInput.Base base;
  private long runs;

  JoinRig(Path folder, Tuning tuning, List<String> offices) {
    this.folder = folder;
    this.tuning = tuning;
    offices.forEach(this::add);
  }

  /** What stands between the run log and the join. */
  interface Leader {
    Join.Outcome lead(OneRunJoin join, RunInput input, RunControl control)
        throws InterruptedException;
  }

  void add(String office) {
    stores.put(
        office, RecordStore.open(Disk.REAL, Stamps.of(office), List.of(folder.resolve(office))));
    restart(office);
  }

  void retire(String office) {
    network.down(office);
    joins.remove(office).close();
    stores.remove(office).close();
  }

  /** The office forgets all that is not in its files. */
  void restart(String office) {
    restart(office, network.join(office));
  }

  /** The office restarts, and then changes its answers on one route. */
  void tamper(String office, Route route, UnaryOperator<byte[]> change) {
    restart(office, new Tampering(network.join(office), route, change));
  }

  void restart(String office, Transport transport) {
    PrefixJoin fresh = new PrefixJoin(transport, stores.get(office), work(office), tuning);
    PrefixJoin old = joins.put(office, fresh);
    if (old != null) {
      Thread.startVirtualThread(old::close);
    }
  }

  /** The office restarts without the working files whose names start so. */
  void loseFiles(String office, String prefix) {
    try {
      for (Path file : Folders.named(work(office), prefix)) {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    restart(office);
  }

  Path work(String office) {
    return folder.resolve("work").resolve(office);
  }

  Result run(MatchSettings settings) throws InterruptedException {
    return run(settings, OneRunJoin::run);
  }

  Result run(MatchSettings settings, Leader leader) throws InterruptedException {
    SortedMap<String, Position> cutoffs = new TreeMap<>();
    stores.forEach((office, store) -> cutoffs.put(office, store.position()));
    RunInput input =
        new RunInput(
            ++runs, settings, cutoffs, List.copyOf(stores.keySet()), base, true, true, true);
    Log log = new Log();

    Join.Outcome outcome = leader.lead(joins.get(stores.lastKey()), input, log);
    ResultUpdate update =
        ResultUpdate.prepare(result, outcome.deltas().get(Rule.NONE), settings.threshold());
    result = update.result();
    updateBytes = Math.toIntExact(update.byteCount());
    notes = outcome.notes();
    keptFiles.putAll(log.files);

    base = new RunInput.Base(cutoffs, result.blocks(), outcome.checkpoint());
    return result;
  }

  /** A run that the nodes remember and the run log does not, as after a start on old disks. */
  void runAndRollBack(MatchSettings settings) throws InterruptedException {
    RunInput.Base earlierBase = base;
    Result earlierResult = result;
    run(settings);
    base = earlierBase;
    result = earlierResult;
    runs--;
  }

  @Override
  public void close() {
    List.copyOf(stores.keySet()).forEach(this::retire);
  }

  private record Tampering(Transport inner, Route target, UnaryOperator<byte[]> change)
      implements ForwardingTransport {
    @Override
    public void serve(Route route, Handler handler) {
      Handler tampered = (caller, request) -> change.apply(handler.answer(caller, request));
      inner.serve(route, route.equals(target) ? tampered : handler);
    }
  }

  private final class Log implements RunControl {
    @Override
    public boolean awaitCutoffs(Duration limit) {
      return true;
    }

    final Map<String, byte[]> decisions = new ConcurrentHashMap<>();
    final Map<String, byte[]> files = new HashMap<>(keptFiles);

    @Override
    public Optional<byte[]> decision(String key) {
      return Optional.ofNullable(decisions.get(key));
    }

    @Override
    public void decide(String key, byte[] value) {
      decisions.put(key, value);
    }

    @Override
    public void saveFile(String name, byte[] content) {
      files.put(name, content);
    }

    @Override
    public Optional<byte[]> file(String name) {
      return Optional.ofNullable(files.get(name));
    }

    @Override
    public void report(String phase, List<String> owners, Map<String, String> nowAwaited) {
      awaited.putAll(nowAwaited);
    }
  }
}
