package nearjoin.entities;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import nearjoin.results.format.PagedFile;

/**
 * Takes a record's id and links out of tables. Nothing else changes, so a run's entities stay as
 * they were decided, and the next run tells what follows. The outcome depends on nothing else.
 */
public final class EntityErasure {
  private final RecordName name;
  private final long lastRun;
  private final FileOpener files;
  private final Function<byte[], PagedFile> store;

  /** By their former digests. Tables share most files. */
  private final Map<String, PagedFile> rewritten = new HashMap<>();

  /**
   * Takes what opens a file, and what keeps a new one.
   *
   * @param lastRun later runs were cut after the deletion, so a record with this id is a new one
   */
  public EntityErasure(
      RecordName name, long lastRun, FileOpener files, Function<byte[], PagedFile> store) {
    this.name = name;
    this.lastRun = lastRun;
    this.files = files;
    this.store = store;
  }

  /** Whether any of a table's files has the id. */
  public static boolean names(EntityTable table, RecordName name, FileOpener files)
      throws InterruptedException {
    for (String digest : table.manifest().files()) {
      if (!digest.equals(table.manifest().links())
          && files
              .open(digest)
              .filter(it -> new EntitySegment(it).find(name) != EntitySegment.NONE)
              .isPresent()) {
        return true;
      }
    }
    return table.links().all().stream().anyMatch(it -> it.ends().has(name));
  }

  /** Returns the digest of the table as it is without the record. */
  public String from(EntityTable table) throws InterruptedException {
    EntityManifest old = table.manifest();
    List<EntityManifest.Item> items = new ArrayList<>();
    Optional<Entity> home = table.of(name);
    for (int place = 0; place < old.segments().size(); place++) {
      EntityManifest.Item item = old.segments().get(place);
      boolean hasNewer =
          table.cursor().run() > lastRun && home.isPresent() && home.get().place() == place;
      items.add(hasNewer ? item : new EntityManifest.Item(without(item.file()), item.liveNames()));
    }
    List<RunHistory.Run> runs = new ArrayList<>();
    for (RunHistory.Run run : old.history().runs()) {
      List<String> digests = new ArrayList<>();
      for (String file : run.files()) {
        digests.add(run.run() > lastRun && isMemberIn(file) ? file : without(file));
      }
      runs.add(new RunHistory.Run(run.run(), run.issuer(), run.ids(), run.changes(), digests));
    }
    Links links =
        new Links(table.links().all().stream().filter(it -> !it.ends().has(name)).toList());
    EntityManifest manifest =
        new EntityManifest(
            old.result(),
            old.revision(),
            items,
            links.equals(table.links()) ? old.links() : store.apply(links.encode()).digest(),
            Stream.concat(old.stale().stream(), home.map(Entity::number).stream())
                .distinct()
                .toList(),
            new RunHistory(runs, old.history().feedAfter()));
    return store.apply(manifest.encode(table.liveRows(), table.exclusions())).digest();
  }

  private boolean isMemberIn(String digest) throws InterruptedException {
    return files
        .open(digest)
        .map(EntitySegment::new)
        .filter(it -> it.rowOf(it.find(name)) != EntitySegment.NONE)
        .isPresent();
  }

  private String without(String digest) throws InterruptedException {
    return files
        .open(digest)
        .map(EntitySegment::new)
        .filter(it -> it.find(name) != EntitySegment.NONE)
        .map(
            it ->
                rewritten
                    .computeIfAbsent(digest, _ -> store.apply(it.without(it.find(name))))
                    .digest())
        .orElse(digest);
  }
}
