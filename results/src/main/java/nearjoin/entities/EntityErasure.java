package nearjoin.entities;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.stream.Stream;
import nearjoin.results.format.PagedFile;
import nearjoin.results.query.Result;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.update.RecordRemoval;
import org.jspecify.annotations.Nullable;

/**
 * Takes a record's id and links out of tables. Nothing else changes, so a run's entities stay as
 * they were decided, and the next run tells what follows. The outcome depends on nothing else.
 */
public final class EntityErasure {
  private final RecordName name;
  private final long lastRun;
  private final @Nullable WritePlace upTo;
  private final FileOpener files;
  private final Function<byte[], PagedFile> store;

  /** By their former digests. Tables share most files. */
  private final Map<String, PagedFile> rewritten = new HashMap<>();

  /**
   * Takes what opens a file, and what keeps a new one.
   *
   * @param lastRun later runs were cut after the deletion, so a record with this id is a new one
   * @param upTo see {@link Link#isErasedWith}
   */
  public EntityErasure(
      RecordName name,
      long lastRun,
      @Nullable WritePlace upTo,
      FileOpener files,
      Function<byte[], PagedFile> store) {
    this.name = name;
    this.lastRun = lastRun;
    this.upTo = upTo;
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

  /**
   * Returns the digest of the table as it is without the record. Takes its run's result, if that is
   * kept.
   */
  public String from(EntityTable table, Optional<Result> result) throws InterruptedException {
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
        new Links(table.links().all().stream().filter(it -> !it.isErasedWith(name, upTo)).toList());
    EntityManifest manifest =
        new EntityManifest(
            old.result(),
            old.revision(),
            items,
            links.equals(table.links()) ? old.links() : store.apply(links.encode()).digest(),
            Stream.concat(old.stale().stream(), home.map(Entity::number).stream())
                .distinct()
                .toList(),
            new RunHistory(runs, old.history().feedAfter(), old.history().departuresFirstFrom()),
            old.unread().stream()
                .filter(it -> !it.name().equals(name) || table.cursor().run() > lastRun)
                .toList());
    SequencedMap<List<String>, Exclusions> exclusions = new LinkedHashMap<>(table.exclusions());
    result
        .filter(_ -> table.cursor().run() <= lastRun)
        .ifPresent(it -> exclusions.putAll(movedExclusions(table, it)));
    return store.apply(manifest.encode(table.liveRows(), exclusions)).digest();
  }

  /**
   * The result loses the record next, which moves the rest of its clusters into new segments. Their
   * verdicts must be found there too.
   */
  private SequencedMap<List<String>, Exclusions> movedExclusions(EntityTable table, Result result) {
    Map<String, LiveSegment> judgedHomes = new HashMap<>();
    for (int record : result.records().versionsOf(name.office(), name.id()).toArray()) {
      LiveSegment home = result.segments().ofRecord(record);
      if (table
          .exclusions(home)
          .clusters(home)
          .get(home.clusters().of(record - home.firstRecord()))) {
        judgedHomes.put(home.rule(), home);
      }
    }
    SequencedMap<List<String>, Exclusions> moved = new LinkedHashMap<>();
    if (!judgedHomes.isEmpty()) {
      List<List<String>> known =
          result.segments().all().stream().map(LiveSegment::identity).toList();
      for (LiveSegment segment :
          RecordRemoval.of(result, name.office(), name.id(), PagedFile::inMemory)
              .segments()
              .all()) {
        LiveSegment home = judgedHomes.get(segment.rule());
        if (home != null && !known.contains(segment.identity())) {
          moved.put(segment.identity(), table.exclusions(home).moved(home, segment));
        }
      }
    }
    moved.values().removeIf(Exclusions::isEmpty);
    return moved;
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
