package nearjoin.cluster.entities;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.cluster.log.EntityLog;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.entities.EntityTable;
import nearjoin.entities.Link;
import nearjoin.entities.Links;
import nearjoin.entities.RecordName;
import nearjoin.entities.WritePlace;
import nearjoin.records.store.Position;
import nearjoin.records.store.Version;
import org.jspecify.annotations.Nullable;

/** The auditors' links as they are now: those of the latest table, and the changes since. */
public record LinkBook(EntityStore store) {
  /** Each is an entry of the run log, which is checked against those since the head was read. */
  private static final int LINKS_COPIED_FROM_ONE_HEAD = 400;

  /** It leaves auditors room for changes, until the next run takes all in. */
  private static final int MOST_WAITING_BYTES = 3 << 19;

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

  /** The link with the versions that its offices have just shown, if every voter can read those. */
  public Link between(Link link, List<Version> versions) {
    List<RecordName> ends = link.ends().both().toList();
    return notesVersions()
        ? link.between(
            IntStream.range(0, ends.size())
                .mapToObj(
                    at ->
                        new WritePlace(
                            incarnationOf(ends.get(at).office()), versions.get(at).sequence()))
                .toList())
        : link;
  }

  boolean notesVersions() {
    return store.context().log().read(it -> it.roster().clusterVersion() >= Release.FOURTH_VERSION);
  }

  /**
   * For links that the run log has no copy of yet: logs how those of a table that is given up
   * differ from those of the table that takes its place. Returns false if the log has no room for
   * all.
   */
  boolean carryOver(Links kept, Links givenUp, EntityLog head) throws InterruptedException {
    List<Link> changes =
        kept.with(head.waitingLinks()).changesInto(givenUp.with(head.waitingLinks()));
    // Such an erasure cannot end until the table is given up.
    changes.removeIf(this::isBeingErased);
    try {
      for (Link change : changes) {
        store.context().log().submit(entryOf(change, head));
      }
      return true;
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.OVER_LIMIT) {
        return false;
      }
      throw e;
    }
  }

  /** Logs again the links from before cluster version 4, as far as the log has room for them. */
  void copyEarlierLinks() throws InterruptedException {
    while (notesVersions() && !store.head().copiedLinks().whole()) {
      EntityLog head = store.head();
      long room = MOST_WAITING_BYTES - head.links().stream().mapToLong(it -> it.length).sum();
      try {
        List<Link> due =
            onlyInTheTable(store.latest().orElse(EntityTable.EMPTY).links(), head)
                .filter(it -> !isBeingErased(it))
                .limit(LINKS_COPIED_FROM_ONE_HEAD)
                .toList();
        for (Link link : due) {
          room -= link.encode().length;
          if (room < 0) {
            return;
          }
          store.context().log().submit(entryOf(link, head));
        }
        if (due.isEmpty()) {
          return;
        }
      } catch (NearjoinException e) {
        if (Set.of(ErrorCode.NOT_FOUND, ErrorCode.OVER_LIMIT, ErrorCode.DAMAGED)
            .contains(e.code())) {
          // An erasure has just begun, the room has gone, or the table is lost already.
          return;
        } else if (e.code() != ErrorCode.SUPERSEDED || !hasLeft(head)) {
          throw e;
        }
      }
    }
  }

  /** See {@link EntityLog.Publication#wholeCopy}. */
  @Nullable Boolean isCopyWhole(Links latest, EntityLog head) {
    return notesVersions()
        ? head.copiedLinks().whole() || onlyInTheTable(latest, head).findAny().isEmpty()
        : null;
  }

  private static Stream<Link> onlyInTheTable(Links latest, EntityLog head) {
    Set<Link.Ends> logged =
        Stream.concat(head.copiedLinks().links().all().stream(), head.waitingLinks().stream())
            .map(Link::ends)
            .collect(Collectors.toSet());
    return latest.all().stream().filter(it -> !logged.contains(it.ends()));
  }

  /** A voter of cluster version 3 would pass over the condition. */
  private Entry entryOf(Link link, EntityLog head) {
    return new Entry.PutLink(
        link.encode(), notesVersions() ? head.version() : null, head.links().size());
  }

  private boolean isBeingErased(Link link) {
    return link.ends()
        .both()
        .anyMatch(
            end ->
                store
                    .context()
                    .log()
                    .read(it -> it.openErasures().of(end.office(), end.id()).isPresent()));
  }

  private int incarnationOf(String office) {
    return store
        .context()
        .log()
        .read(it -> it.position(office))
        .map(Position::incarnation)
        .orElse(0);
  }

  private boolean hasLeft(EntityLog head) throws InterruptedException {
    EntityLog now = store.context().log().readConfirmed(LogState::entityLog);
    return now.version() != head.version() || now.links().size() != head.links().size();
  }

  private Links all(EntityLog head) throws InterruptedException {
    Links latest = store.latest().orElse(EntityTable.EMPTY).links();
    return latest.with(head.changesTo(latest));
  }

  private void put(Link link, EntityLog head) throws InterruptedException {
    if (link.state() != Link.State.WITHDRAWN
        && store.latest().orElse(EntityTable.EMPTY).linkBytes() > Links.MOST_BYTES) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "The links and their notes take over %d MiB. Withdraw some, or let a rule find such pairs."
              .formatted(Links.MOST_BYTES >> 20));
    }
    store.context().log().submit(entryOf(link, head));
  }
}
