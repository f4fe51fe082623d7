package nearjoin.cluster.entities;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import nearjoin.cluster.log.EntityLog;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.resultstore.ResultStore;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.cluster.resultstore.Turns;
import nearjoin.cluster.resultstore.VersionedFolder;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.entities.Decision;
import nearjoin.entities.EntityGraphs;
import nearjoin.entities.EntityManifest;
import nearjoin.entities.EntityTable;
import nearjoin.entities.EntityUpdate;
import nearjoin.entities.Links;
import nearjoin.entities.Recipe;
import nearjoin.net.transport.Route;
import nearjoin.results.format.PagedFile;
import nearjoin.results.query.Result;
import org.jspecify.annotations.Nullable;

/** A voter's tables of entities. Safe for many threads. */
public final class EntityStore {
  static final String PHASE = "entities";

  private static final System.Logger LOG = System.getLogger(EntityStore.class.getName());

  private final StoreContext context;
  private final ResultStore results;
  private final VersionedFolder folder;
  private final Turns building = new Turns();

  /** Held by whoever has large batches of records on the heap. */
  private final ReentrantLock heap = new ReentrantLock(true);

  /**
   * The runs whose entities were given up.
   *
   * @param linksLostAfter set if links or withdrawals that came after this run may be lost. With 0,
   *     all links may
   */
  public record Loss(
      List<Long> runs, @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long linksLostAfter) {}

  public EntityStore(StoreContext context, ResultStore results, Disk disk, Path path) {
    this.context = context;
    this.results = results;
    folder =
        new VersionedFolder(
            context, disk, path, new Route(183, PHASE), state -> state.entityLog().version());
    EntityPublisher.serve(this);
    new EntityEraser(this).serve();
  }

  /** As fresh as the latest result that was opened here. */
  public EntityLog head() {
    return context.log().read(LogState::entityLog);
  }

  /** That of a kept run, if it has one. Throws {@code DAMAGED} if it is lost. */
  public Optional<EntityTable> ofRun(long run) throws InterruptedException {
    return read(head -> Optional.ofNullable(head.tables().get(run)).map(it -> Map.entry(run, it)));
  }

  /** Likewise, that of the latest run that has one. */
  public Optional<EntityTable> latest() throws InterruptedException {
    return read(head -> Optional.ofNullable(head.tables().lastEntry()));
  }

  /** One of an open table's files. Empty if no voter has it. */
  public Optional<PagedFile> file(EntityTable table, String digest) throws InterruptedException {
    Optional<PagedFile> local = folder.local(digest);
    return local.isPresent()
        ? local
        : asOfOneVersion(
            head -> {
              if (!head.tables().containsValue(table.digest())) {
                throw new NearjoinException(
                    ErrorCode.NOT_READY, "The entities have just been replaced.");
              }
              return folder.open(digest, head.version());
            });
  }

  /**
   * For a backup: every file of those tables that are not lost. Throws if they have been replaced.
   */
  public Collection<PagedFile> filesOf(EntityLog saved) throws InterruptedException {
    return asOfOneVersion(
        head -> {
          if (!head.tables().equals(saved.tables())) {
            throw new NearjoinException(
                ErrorCode.NOT_READY, "The entities changed while they were opened.");
          }
          return secure(head).values();
        });
  }

  /** Keeps a checked file from a backup, until the log's tables change. */
  public void restore(byte[] content) throws InterruptedException {
    folder.add(content, head().version());
  }

  /** Deletes the files that the log no longer names, and says whether no other is left. */
  public boolean sweep() throws InterruptedException {
    return asOfOneVersion(
        head -> {
          secure(head);
          Set<String> wanted = new HashSet<>(head.tables().values());
          for (String table : head.tables().values()) {
            Optional<PagedFile> manifest = folder.local(table);
            if (manifest.isEmpty()) {
              // Any file may be that table's, and a copy of its manifest may still turn up.
              return false;
            }
            wanted.addAll(EntityManifest.of(manifest.get()).files());
          }
          Optional.ofNullable(head.recipe()).map(Recipe::decision).ifPresent(wanted::add);
          return folder.sweep(head.version(), head.tables().values(), wanted);
        });
  }

  /**
   * Gives up the tables that no voter has. The links stay as they are, unless an earlier release
   * made them, the run log has yet to copy them, and their file is lost too.
   */
  public Loss acceptLoss() throws InterruptedException {
    EntityLog head = context.log().readConfirmed(state -> state.requireRestored().entityLog());
    SortedMap<Long, String> intact = new TreeMap<>();
    SortedMap<Long, EntityTable> tables = intactTables(head);
    tables.forEach((run, table) -> intact.put(run, table.digest()));
    List<Long> lost =
        head.tables().keySet().stream().filter(run -> !intact.containsKey(run)).toList();
    if (lost.isEmpty()) {
      return new Loss(lost, null);
    }
    long newest = tables.isEmpty() ? 0 : tables.lastKey();
    Optional<Links> latest = latestLinks(head);
    boolean linksStay =
        head.copiedLinks().whole()
            || (latest.isPresent()
                && new LinkBook(this)
                    .carryOver(
                        tables.getOrDefault(newest, EntityTable.EMPTY).links(),
                        latest.get(),
                        head));
    context.log().submit(new Entry.ReplaceEntities(head.version(), intact, null, 0, null));
    return new Loss(lost, linksStay ? null : newest);
  }

  /** Empty if no voter has them. */
  private Optional<Links> latestLinks(EntityLog head) throws InterruptedException {
    Optional<PagedFile> manifest = folder.open(head.latest().orElseThrow(), head.version());
    if (manifest.isEmpty()) {
      return Optional.empty();
    }
    String file = EntityManifest.of(manifest.get()).links();
    return file == null
        ? Optional.of(EntityTable.EMPTY.links())
        : folder.open(file, head.version()).map(Links::open);
  }

  /** For one reader of an entity's graph. */
  public EntityGraphs.Room room() {
    return new GraphRoom(heap);
  }

  StoreContext context() {
    return context;
  }

  ResultStore results() {
    return results;
  }

  VersionedFolder folder() {
    return folder;
  }

  SortedMap<Long, EntityTable> intactTables(EntityLog head) throws InterruptedException {
    SortedMap<Long, EntityTable> tables = new TreeMap<>();
    for (Map.Entry<Long, String> named : head.tables().entrySet()) {
      open(named.getValue(), head).ifPresent(it -> tables.put(named.getKey(), it));
    }
    return tables;
  }

  /** Empty if no voter has all that its ids rest on. */
  Optional<EntityTable> open(String digest, EntityLog head) throws InterruptedException {
    return open(
        digest, head.latest().equals(Optional.of(digest)) ? head.recipe() : null, head.version());
  }

  Optional<EntityTable> open(String digest, @Nullable Recipe recipe, long version)
      throws InterruptedException {
    if (recipe != null && folder.local(digest).isEmpty()) {
      building.take(() -> folder.local(digest).isPresent() || tryToBuild(recipe, version));
    }
    Optional<PagedFile> manifest = folder.open(digest, version);
    if (manifest.isEmpty()) {
      return Optional.empty();
    }
    Set<String> needed = EntityManifest.of(manifest.get()).essentialFiles();
    Map<String, PagedFile> files = openAll(needed, version);
    return manifest
        .filter(_ -> files.size() == needed.size())
        .map(it -> new EntityTable(it, files));
  }

  /** Returns once this disk has a table that the caller holds, with its feed. */
  void hold(String digest, @Nullable Recipe recipe, long version) throws InterruptedException {
    EntityTable table =
        open(digest, recipe, version)
            .orElseThrow(
                () ->
                    new NearjoinException(
                        ErrorCode.NOT_READY, "No voter has all of the new entities."));
    openAll(table.manifest().files(), version);
  }

  EntityTable build(Recipe recipe, long version) throws InterruptedException {
    return building.take(
        () -> {
          String from = recipe.before();
          String baseDigest = recipe.base();
          String decided = recipe.decision();
          Result result = need(results.result(recipe.result()));
          Optional<Result> base =
              baseDigest == null ? Optional.empty() : Optional.of(need(results.result(baseDigest)));
          EntityTable before = from == null ? EntityTable.EMPTY : need(open(from, null, version));
          Decision decision =
              decided == null
                  ? Decision.NO_CHANGE
                  : Decision.open(need(folder.open(decided, version)));
          heap.lockInterruptibly();
          try {
            return Parallel.onPlatformThread(
                () ->
                    new EntityUpdate(recipe, before, saver(version)).apply(base, result, decision));
          } finally {
            heap.unlock();
          }
        });
  }

  /** A voter that cannot, as for lack of the last night's result, copies the files instead. */
  boolean tryToBuild(Recipe recipe, long version) throws InterruptedException {
    try {
      build(recipe, version);
      return true;
    } catch (NearjoinException e) {
      LOG.log(Level.DEBUG, "The entities of run " + recipe.run() + " will be copied.", e);
      return false;
    }
  }

  Function<byte[], PagedFile> saver(long version) {
    return content -> {
      try {
        return folder.add(content, version);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new NearjoinException(
            ErrorCode.NOT_READY, "The work on the entities was stopped.", e);
      }
    };
  }

  /** Repeats a step if the log's tables have changed under it, since their files may have gone. */
  <T> T asOfOneVersion(Step<T> step) throws InterruptedException {
    while (true) {
      EntityLog head = head();
      try {
        T outcome = step.take(head);
        if (head().version() == head.version()) {
          return outcome;
        }
      } catch (NearjoinException e) {
        if (head().version() == head.version()) {
          throw e;
        }
      }
    }
  }

  interface Step<T> {
    T take(EntityLog head) throws InterruptedException;
  }

  private Optional<EntityTable> read(Function<EntityLog, Optional<Map.Entry<Long, String>>> choice)
      throws InterruptedException {
    return asOfOneVersion(
        head -> {
          Map.Entry<Long, String> named = choice.apply(head).orElse(null);
          return named == null
              ? Optional.empty()
              : Optional.of(
                  open(named.getValue(), head)
                      .orElseThrow(
                          () -> new NearjoinException(ErrorCode.DAMAGED, lossOf(named.getKey()))));
        });
  }

  static String lossOf(long run) {
    return "No voter has the entities of run %d intact. Unzip entities/ from a backup into one's data folder, or give up their ids, and any links that are lost with them, by `nearjoin entities accept-loss`."
        .formatted(run);
  }

  /** Checks or fetches every file that the log names. One that no voter has is passed over. */
  private Map<String, PagedFile> secure(EntityLog head) throws InterruptedException {
    Map<String, PagedFile> files = new TreeMap<>();
    SortedMap<Long, EntityTable> intact = intactTables(head);
    for (EntityTable table : intact.values()) {
      files.putAll(openAll(Set.of(table.digest()), head.version()));
      files.putAll(openAll(table.manifest().files(), head.version()));
    }
    if (head().version() == head.version()) {
      head.tables().keySet().stream()
          .filter(run -> !intact.containsKey(run))
          .forEach(run -> LOG.log(Level.ERROR, lossOf(run)));
    }
    return files;
  }

  private Map<String, PagedFile> openAll(Set<String> digests, long version)
      throws InterruptedException {
    Map<String, PagedFile> files = new HashMap<>();
    for (String digest : digests) {
      folder.open(digest, version).ifPresent(it -> files.put(digest, it));
    }
    return files;
  }

  private static <T> T need(Optional<T> ingredient) {
    return ingredient.orElseThrow(
        () ->
            new NearjoinException(
                ErrorCode.NOT_READY, "A file that the entities are made from is gone."));
  }
}
