package nearjoin.cluster.entities;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.EntityLog;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.resultstore.Replication;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.cluster.resultstore.Waits;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.entities.EntityErasure;
import nearjoin.entities.EntityTable;
import nearjoin.entities.RecordName;
import nearjoin.entities.WritePlace;
import nearjoin.results.query.Result;
import org.jspecify.annotations.Nullable;

/** Takes an erased record out of the tables. Each voter writes the same files by itself. */
public record EntityEraser(EntityStore store) {
  private static final Call<Removal, Nothing> REMOVE =
      new Call<>(186, EntityStore.PHASE, Removal.class, Nothing.class);

  /** Asks a voter to make these tables out of those of a version. */
  private record Removal(
      @JsonProperty("logIndex") long logIndex,
      @JsonProperty("version") long version,
      @JsonProperty("name") RecordName name,
      @JsonProperty("lastRun") long lastRun,
      @JsonProperty("tables") List<String> tables,
      @JsonProperty("upTo") @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable WritePlace upTo) {}

  /** Logs an entry. */
  public interface Submitter {
    void submit(Entry entry) throws InterruptedException;
  }

  void serve() {
    REMOVE.serve(
        store.context().transport(),
        (_, removal) -> {
          store.context().log().awaitApplied(removal.logIndex());
          EntityLog head = store.head();
          if (head.version() != removal.version()) {
            throw new NearjoinException(
                ErrorCode.SUPERSEDED, "The entities have changed meanwhile.");
          }
          var _ = without(removal.name(), removal.lastRun(), removal.upTo(), head);
          for (String table : removal.tables()) {
            store.hold(table, null, removal.version());
          }
          return NOTHING;
        });
  }

  /** Whether an entity, the feed or a link names the record, or the rest of a lost table may. */
  public boolean knows(RecordName name) throws InterruptedException {
    return store.asOfOneVersion(
        head -> {
          SortedMap<Long, EntityTable> intact = store.intactTables(head);
          if (intact.size() < head.tables().size()) {
            return true;
          }
          for (EntityTable table : intact.values()) {
            if (EntityErasure.names(table, name, it -> store.folder().open(it, head.version()))) {
              return true;
            }
          }
          return Stream.concat(
                  head.copiedLinks().links().all().stream(), head.waitingLinks().stream())
              .anyMatch(it -> it.ends().has(name));
        });
  }

  /**
   * It logs an entry even if no table changes, so that the files of failed runs are swept.
   *
   * @param lastRun later runs were cut after the deletion, so a record with this id is a new one
   * @param covered see {@link nearjoin.entities.Link#isErasedWith}
   * @return why some table may still name the record, if one may
   */
  public Optional<String> erase(
      RecordName name, long lastRun, @Nullable WritePlace covered, long atMillis, Submitter log)
      throws InterruptedException {
    StoreContext context = store.context();
    while (context.log().read(state -> state.roster().clusterVersion() >= Release.THIRD_VERSION)) {
      EntityLog head = store.head();
      WritePlace upTo = new LinkBook(store).notesVersions() ? covered : null;
      try {
        SortedMap<Long, String> rewritten = without(name, lastRun, upTo, head);
        SortedMap<Long, String> all = new TreeMap<>(head.tables());
        all.putAll(rewritten);
        if (!all.equals(head.tables())) {
          new Replication(context, Waits.briefly(context.timing()))
              .spread(
                  REMOVE,
                  new Removal(
                      context.log().applied(),
                      head.version(),
                      name,
                      lastRun,
                      List.copyOf(rewritten.values()),
                      upTo));
        }
        log.submit(new Entry.ReplaceEntities(head.version(), all, name, atMillis, upTo));
        return all.keySet().stream()
            .filter(it -> !rewritten.containsKey(it))
            .findFirst()
            .map(EntityStore::lossOf);
      } catch (NearjoinException e) {
        if (e.code() != ErrorCode.SUPERSEDED
            || context.log().readConfirmed(LogState::entityLog).version() == head.version()) {
          throw e;
        }
      }
    }
    return Optional.empty();
  }

  /** Deletes the files of replaced tables, or throws {@code NOT_READY}. */
  public void sweep() throws InterruptedException {
    if (!store.sweep()) {
      throw new NearjoinException(
          ErrorCode.NOT_READY,
          "It keeps older files of entities while a run is open, or a kept run's are missing.");
    }
  }

  private SortedMap<Long, String> without(
      RecordName name, long lastRun, @Nullable WritePlace upTo, EntityLog head)
      throws InterruptedException {
    EntityErasure erasure =
        new EntityErasure(
            name,
            lastRun,
            upTo,
            it -> store.folder().open(it, head.version()),
            store.saver(head.version()));
    SortedMap<Long, String> digests = new TreeMap<>();
    for (Map.Entry<Long, EntityTable> table : store.intactTables(head).entrySet()) {
      Optional<Result> result = resultOf(table.getKey());
      digests.put(
          table.getKey(), Parallel.onPlatformThread(() -> erasure.from(table.getValue(), result)));
    }
    return digests;
  }

  private Optional<Result> resultOf(long run) throws InterruptedException {
    Optional<String> digest =
        store.context().log().read(state -> state.runs().kept()).stream()
            .filter(it -> it.run() == run)
            .map(it -> it.facts().digest())
            .findAny();
    return digest.isEmpty() ? Optional.empty() : store.results().result(digest.get());
  }
}
