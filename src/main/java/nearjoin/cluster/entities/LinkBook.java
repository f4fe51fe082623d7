package nearjoin.cluster.entities;

import nearjoin.cluster.log.Entry;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.entities.EntityTable;
import nearjoin.entities.Link;
import nearjoin.entities.Links;

/** The auditors' links as they are now: those of the latest table, and the changes since. */
public record LinkBook(EntityStore store) {
  /** As fresh as the latest result that was opened here. */
  public Links all() throws InterruptedException {
    return store.asOfOneVersion(
        head -> store.latest().orElse(EntityTable.EMPTY).links().with(head.waitingLinks()));
  }

  /** Returns once a majority of the voters has the link, or its withdrawal. */
  public void put(Link link) throws InterruptedException {
    if (link.state() != Link.State.WITHDRAWN
        && store.latest().orElse(EntityTable.EMPTY).linkBytes() > Links.MOST_BYTES) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "The links and their notes take over %d MiB. Withdraw some, or let a rule find such pairs."
              .formatted(Links.MOST_BYTES >> 20));
    }
    store.context().log().submit(new Entry.PutLink(link.encode()));
  }
}
