package nearjoin.cluster.entities;

import java.util.Optional;
import nearjoin.cluster.log.EntityLog;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.entities.EntityTable;
import nearjoin.entities.Link;
import nearjoin.entities.Links;

/** The auditors' links as they are now: those of the latest table, and the changes since. */
public record LinkBook(EntityStore store) {
  /** Decides what is to replace a link, if anything is. */
  public interface Change {
    Optional<Link> from(Optional<Link> present) throws InterruptedException;
  }

  /** As fresh as the latest result that was opened here. */
  public Links all() throws InterruptedException {
    return store.asOfOneVersion(this::all);
  }

  /**
   * Returns the link as it was before, once a majority of the voters has the change. That is
   * decided again if another came first.
   */
  public Optional<Link> change(Link.Ends ends, Change change) throws InterruptedException {
    while (true) {
      EntityLog head = store.head();
      try {
        Optional<Link> present = Optional.ofNullable(all(head).byEnds().get(ends));
        if (store.head().version() == head.version()) {
          Optional<Link> next = change.from(present);
          if (next.isPresent()) {
            put(next.get(), head);
          }
          return present;
        }
      } catch (NearjoinException e) {
        if (e.code() != ErrorCode.SUPERSEDED || !hasLeft(head)) {
          throw e;
        }
      }
    }
  }

  private boolean hasLeft(EntityLog head) throws InterruptedException {
    EntityLog now = store.context().log().readConfirmed(LogState::entityLog);
    return now.version() != head.version() || now.links().size() != head.links().size();
  }

  private Links all(EntityLog head) throws InterruptedException {
    return store.latest().orElse(EntityTable.EMPTY).links().with(head.waitingLinks());
  }

  private void put(Link link, EntityLog head) throws InterruptedException {
    if (link.state() != Link.State.WITHDRAWN
        && store.latest().orElse(EntityTable.EMPTY).linkBytes() > Links.MOST_BYTES) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "The links and their notes take over %d MiB. Withdraw some, or let a rule find such pairs."
              .formatted(Links.MOST_BYTES >> 20));
    }
    store
        .context()
        .log()
        .submit(new Entry.PutLink(link.encode(), head.version(), head.links().size()));
  }
}
