package nearjoin.client.ingest;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import nearjoin.client.ClusterClient;
import nearjoin.client.OfficeClient;
import nearjoin.client.OfficeClient.Size;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.client.ingest.files.FileStamp;
import nearjoin.client.ingest.files.PinnedFile;
import nearjoin.client.ingest.guards.SpellingNotes;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.LayoutReport;

/** Loads a folder, several offices at a time. One office's failure does not stop the others. */
public final class Loader {
  static final int OFFICES_AT_ONCE = 16;
  private static final int LOOKS_AT_ONCE = 64;

  /** What a load may do. */
  public enum Mode {
    GUARDED,
    /** The user says that release 0.4.0 loaded none of the files, which an office cannot tell. */
    NEW_FILES,
    /** It may undo later changes, and overwrite another table. */
    FORCED
  }

  private final ClusterClient cluster;
  private final FileOptions options;
  private final Mode mode;
  private final SpellingNotes spellings;
  private final LongAdder checked = new LongAdder();
  private final LongAdder saved = new LongAdder();

  public Loader(ClusterClient cluster, FileOptions options) {
    this(cluster, options, Mode.GUARDED);
  }

  public Loader(ClusterClient cluster, FileOptions options, Mode mode) {
    this.cluster = cluster;
    this.options = options;
    this.mode = mode;
    spellings = new SpellingNotes(options.rows().cells());
  }

  /** About the values of all offices that have been read. */
  public List<String> notes() {
    return spellings.lines();
  }

  /** How many records and deletions have been read and found valid so far. */
  public long checked() {
    return checked.sum();
  }

  /** How many records and deletions have been acknowledged so far. */
  public long saved() {
    return saved.sum();
  }

  /** Throws only if the folder as a whole is refused, and then nothing was saved. */
  public List<OfficeLoad> load(RecordFolder folder) throws InterruptedException {
    return load(folder, System.nanoTime());
  }

  /** Whatever is written from that start on is newer than the files, however long they wait. */
  List<OfficeLoad> load(RecordFolder folder, long startNanos) throws InterruptedException {
    folder.requireUseFor(options);
    List<Callable<OfficeLoad>> tasks = new ArrayList<>();
    // Before any wait, for an address or for a thread, in which an export could begin anew.
    Map<OfficeFiles, List<Optional<FileStamp>>> stamps = new HashMap<>();
    folder.offices().values().forEach(files -> stamps.put(files, files.stamps()));
    NamedIdColumn idColumn = new NamedIdColumn(folder, options);
    NamedColumns columns = new NamedColumns(folder, options);
    if (!folder.others().isEmpty()) {
      folder.requireNoneLeftOut(cluster.knownOffices());
    }
    Map<String, OfficeClient> clients = new LinkedHashMap<>();
    for (String office : folder.offices().keySet()) {
      clients.put(office, clientOf(office));
    }
    try (ExecutorService looks = Executors.newFixedThreadPool(LOOKS_AT_ONCE);
        ExecutorService threads = Executors.newFixedThreadPool(OFFICES_AT_ONCE)) {
      // At once, since an office forgets its recent past at a restart.
      clients.forEach(
          (office, client) -> {
            Future<Size> look = looks.submit(() -> client.sizeAsOf(startNanos));
            OfficeFiles files = Objects.requireNonNull(folder.offices().get(office));
            BooleanSupplier unchanged = () -> files.stamps().equals(stamps.get(files));
            tasks.add(() -> loadOffice(office, files, unchanged, client, look, idColumn, columns));
          });
      List<OfficeLoad> loads = new ArrayList<>();
      for (Future<OfficeLoad> load : threads.invokeAll(tasks)) {
        loads.add(load.get());
      }
      return loads;
    } catch (ExecutionException e) {
      throw new IllegalStateException(e);
    }
  }

  private OfficeClient clientOf(String office) throws InterruptedException {
    try {
      return cluster.office(office);
    } catch (NearjoinException e) {
      throw new NearjoinException(
          e.code(),
          e.getMessage()
              + " Name each file after its office, or load one with --office. Nothing was saved.");
    }
  }

  private OfficeLoad loadOffice(
      String office,
      OfficeFiles files,
      BooleanSupplier unchanged,
      OfficeClient client,
      Future<Size> look,
      NamedIdColumn idColumn,
      NamedColumns columns)
      throws InterruptedException {
    try {
      OfficeInput input = files.pin(options);
      if (!unchanged.getAsBoolean()) {
        throw PinnedFile.changed();
      }
      FileCheck.Result found = FileCheck.of(input, checked);
      if (found.keptOwnIds() && found.faults().count() == 0) {
        idColumn.explainLackIn(files, found);
      }
      if (!found.lackingColumns().isEmpty() && !options.optionalColumns()) {
        columns.refuseLackIn(files, found);
      }
      if (found.faults().count() > 0) {
        return OfficeLoad.refused(office, found);
      }
      Size seen = await(look);
      spellings.add(office, found.survey());
      if (found.files().isEmpty()) {
        return OfficeLoad.complete(office, found, Uploader.Totals.NOTHING, List.of());
      }
      List<FileLoad> loads = new ArrayList<>();
      for (FileCheck.CheckedFile file : found.files()) {
        loads.add(new FileLoad(client, file, mode));
      }
      if (mode != Mode.FORCED && seen.sequence() > 0) {
        boolean loadedBefore = LoadHistory.wasLoadedByOlderRelease(client, input);
        for (FileLoad load : loads) {
          load.check(loadedBefore);
        }
      }
      return send(office, client, found, loads, seen);
    } catch (NearjoinException e) {
      return OfficeLoad.notBegun(office, e);
    } catch (IOException e) {
      return OfficeLoad.notBegun(office, unreadable(e));
    }
  }

  private static Size await(Future<Size> look) throws InterruptedException {
    try {
      return look.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof NearjoinException known ? known : new IllegalStateException(e);
    }
  }

  private OfficeLoad send(
      String office, OfficeClient client, FileCheck.Result found, List<FileLoad> loads, Size seen)
      throws InterruptedException {
    List<FileLoad.Sent> sent = new ArrayList<>();
    Optional<LayoutReport> layout = found.layout();
    try {
      if (layout.isPresent()) {
        client.note(layout.get());
      }
      // Both files first, since the load may break off before the second has its turn.
      for (FileLoad load : loads) {
        load.begin(seen);
      }
      for (FileLoad load : loads) {
        String mark = sent.isEmpty() ? seen.mark() : sent.getLast().mark();
        sent.add(load.send(mark, saved::add));
      }
      if (layout.isPresent() && sent.stream().allMatch(it -> it.left() == 0)) {
        client.note(layout.get().saved(found.ids() - found.withdrawn(), List.of()));
      }
    } catch (NearjoinException e) {
      return OfficeLoad.brokenOff(office, found, acknowledged(loads), e);
    } catch (IOException e) {
      return OfficeLoad.brokenOff(office, found, acknowledged(loads), unreadable(e));
    }
    List<String> notes = loads.stream().flatMap(load -> load.notes().stream()).toList();
    return OfficeLoad.complete(office, found, acknowledged(loads), notes).butFor(sent);
  }

  private static Uploader.Totals acknowledged(List<FileLoad> loads) {
    return loads.stream()
        .map(FileLoad::acknowledged)
        .reduce(Uploader.Totals.NOTHING, Uploader.Totals::plus);
  }

  private static NearjoinException unreadable(IOException cause) {
    String reason =
        switch (cause) {
          case AccessDeniedException e -> e.getFile() + ": Permission denied";
          case NoSuchFileException e -> e.getFile() + ": It has gone";
          default -> cause.getMessage();
        };
    return new NearjoinException(
        ErrorCode.BAD_INPUT, "A file cannot be read. " + reason + ".", cause);
  }
}
