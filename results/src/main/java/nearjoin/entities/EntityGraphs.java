package nearjoin.entities;

import java.util.function.LongConsumer;
import java.util.function.Predicate;
import nearjoin.results.query.Result;

/** Tells why the records of a run's entities belong together, as far as one reader may know. */
public final class EntityGraphs {
  private final Sources sources;
  private final Predicate<String> sees;

  /** The heap for one graph, until it is closed. For one thread. */
  public interface Room extends AutoCloseable {
    /** Throws {@code NOT_READY} while others hold too much. */
    void growTo(long bytes);

    @Override
    void close();
  }

  /**
   * Takes a table, and its run's result.
   *
   * @param sees by office. A pair or link counts only if it has a record of such an office
   */
  public EntityGraphs(EntityTable table, Result result, Predicate<String> sees) {
    sources = new Sources(result, table::exclusions, table, table.links());
    this.sees = sees;
  }

  /** Takes what reserves the heap, such as {@link Room#growTo}. */
  public EntityGraph of(Entity entity, LongConsumer room) {
    Batch batch = new Batch(sources, 0, room);
    batch.addFormer(entity.place(), entity.row());
    var _ = batch.complete(Long.MAX_VALUE);
    return new EntityGraph(batch, name -> sees.test(sources.office(batch.names().office(name))));
  }
}
