package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.entities.Link;
import nearjoin.entities.Links;
import nearjoin.entities.Recipe;
import nearjoin.entities.RecordName;
import org.jspecify.annotations.Nullable;

/**
 * The run log's part in keeping entities. Their tables lie in files on the voters. The auditors'
 * links lie here too. It never changes.
 *
 * @param version rises whenever the tables may have changed
 * @param tables their digests by run: those of the kept runs, and always the latest
 * @param recipe the latest table's, so that a voter that was away can make it too
 * @param links the changes that no run has taken in, each an encoded {@link Link}, oldest first
 * @param copy null until a run of cluster version 4 has had entities
 */
public record EntityLog(
    @JsonProperty("version") long version,
    @JsonProperty("tables") SortedMap<Long, String> tables,
    @JsonProperty("recipe") @Nullable Recipe recipe,
    @JsonProperty("links") List<byte[]> links,
    @JsonProperty("copy") @Nullable LinkCopy copy) {
  static final EntityLog EMPTY =
      new EntityLog(0, Collections.emptySortedMap(), null, List.of(), null);

  private static final int MOST_LINK_BYTES = 2 << 20;

  /**
   * A run's table, which a majority of the voters holds.
   *
   * @param version that from which it was made
   * @param links how many of the log's links it has taken in
   * @param wholeCopy see {@link LinkCopy#whole}. Below cluster version 4 it is null, and no link is
   *     copied
   */
  public record Publication(
      @JsonProperty("version") long version,
      @JsonProperty("table") String table,
      @JsonProperty("recipe") Recipe recipe,
      @JsonProperty("links") int links,
      @JsonProperty("wholeCopy") @Nullable Boolean wholeCopy) {}

  public Optional<String> latest() {
    return Optional.ofNullable(tables.lastEntry()).map(Map.Entry::getValue);
  }

  public List<Link> waitingLinks() {
    return links.stream().map(Link::decode).toList();
  }

  public LinkCopy copiedLinks() {
    return Objects.requireNonNullElse(copy, LinkCopy.EMPTY);
  }

  /**
   * What the latest table's links lack: the changes that were lost with later tables, and those
   * that wait.
   */
  public List<Link> changesTo(Links latest) {
    if (copy == null || tables.containsKey(copy.run())) {
      return waitingLinks();
    }
    Links wanted = copy.whole() ? copy.links() : latest.with(copy.links().all());
    return Stream.concat(latest.changesInto(wanted).stream(), waitingLinks().stream()).toList();
  }

  /** The code has the leader make another attempt at the run. */
  void requireBaseOf(Publication publication) {
    if (publication.version() != version) {
      throw new NearjoinException(ErrorCode.NOT_LEADER, "The entities have changed meanwhile.");
    }
  }

  EntityLog with(Publication publication, List<RunReport> kept) {
    SortedMap<Long, String> next = new TreeMap<>(tables);
    next.keySet().retainAll(kept.stream().map(RunReport::run).toList());
    next.put(publication.recipe().run(), publication.table());
    Boolean whole = publication.wholeCopy();
    return new EntityLog(
        version + 1,
        next,
        publication.recipe(),
        links.stream().skip(publication.links()).toList(),
        whole == null
            ? null
            : copiedLinks()
                .with(
                    publication.recipe().run(),
                    whole,
                    waitingLinks().stream().limit(publication.links()).toList()));
  }

  EntityLog with(Entry.ReplaceEntities entry) {
    if (entry.version() != version) {
      throw new NearjoinException(ErrorCode.SUPERSEDED, "The entities have changed meanwhile.");
    }
    RecordName erased = entry.erased();
    Predicate<byte[]> stays =
        it -> erased == null || !Link.decode(it).isErasedWith(erased, entry.upTo());
    return new EntityLog(
        version + 1,
        new TreeMap<>(entry.tables()),
        null,
        links.stream().filter(stays).toList(),
        copy == null ? null : copy.keeping(stays));
  }

  EntityLog with(Entry.PutLink entry) {
    Long read = entry.version();
    if (read != null
        && (read != version
            || links.stream()
                .skip(entry.links())
                .anyMatch(it -> Link.decode(it).ends().equals(entry.ends())))) {
      throw new NearjoinException(ErrorCode.SUPERSEDED, "The link has changed meanwhile.");
    } else if (links.stream().mapToLong(it -> it.length).sum() > MOST_LINK_BYTES) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          links.size()
              + " changes of links wait for a run, and no more can. Start one with `nearjoin run`.");
    }
    return new EntityLog(
        version,
        tables,
        recipe,
        Stream.concat(links.stream(), Stream.of(entry.link())).toList(),
        copy);
  }
}
