package nearjoin.server.review;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import nearjoin.cluster.entities.EntityStore;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.entities.Entity;
import nearjoin.entities.EntityGraph;
import nearjoin.entities.EntityGraphs;
import nearjoin.entities.EntitySet;
import nearjoin.entities.EntityTable;
import nearjoin.entities.Feed;
import nearjoin.entities.Link;
import nearjoin.entities.RecordName;
import nearjoin.entities.Serial;
import nearjoin.results.query.PairFormat;
import org.jspecify.annotations.Nullable;

/**
 * One run's entities as one user may see them. A limited auditor sees the records of their offices,
 * and those that a pair or link ties to one of these.
 */
public final class Entities {
  private static final int RECORDS_IN_A_ROW = 10;
  private static final int MOST_CONFLICTS = 20;
  private static final int MOST_CLUSTERS = 1000;
  private static final Pattern RUN = Pattern.compile("\\d{1,9}");

  private final Review review;
  private final EntityStore store;
  private final EntityTable table;
  private @Nullable EntityGraphs graphs;

  /** Which entities are wanted. An id comes with its office, and names a record. */
  public record Filter(
      Optional<String> office, Optional<String> id, boolean inConflict, long minSize) {
    List<String> words() {
      return Stream.of(
              office,
              id,
              Optional.of("in-conflict").filter(_ -> inConflict),
              Optional.of("min-size-" + minSize).filter(_ -> minSize > 2))
          .flatMap(Optional::stream)
          .toList();
    }
  }

  /** An entity in a list, with its first records. */
  public record Row(Serial entity, int size, boolean conflict, List<RecordName> records) {}

  /**
   * One window of a list.
   *
   * @param revision that of the verdicts, when the run's entities were decided
   */
  public record Page(
      long run, long total, long offset, Serial cursor, long revision, List<Row> items) {}

  public record ClusterName(@JsonInclude(JsonInclude.Include.NON_EMPTY) String rule, int cluster) {}

  /**
   * An entity, with one window of its records.
   *
   * @param state {@code live} or {@code ended}
   */
  public record Detail(
      long run,
      Serial entity,
      String state,
      int size,
      boolean conflict,
      long offset,
      List<RecordName> records,
      List<ClusterName> clusters,
      List<Link> links,
      List<EntityGraph.Conflict> conflicts) {}

  private Entities(Review review, Optional<EntityTable> table) {
    this.review = review;
    store = review.control().entities();
    this.table =
        table
            .filter(_ -> review.interim() == null)
            .orElseThrow(() -> Review.notFound(whyNone(review)));
  }

  /** Throws {@code NOT_FOUND} if the result has no entities. */
  public static Entities of(Review review) throws InterruptedException {
    return new Entities(review, review.control().entities().ofRun(review.run()));
  }

  /**
   * The changes after a cursor or a run's number, or else those of the last run that is read.
   *
   * @param toTheEnd whether to read up to the latest run that has entities, and not the review's
   *     own
   */
  public static Feed.Page changes(
      Review review, boolean toTheEnd, Optional<String> after, long limit)
      throws InterruptedException {
    Entities last =
        toTheEnd ? new Entities(review, review.control().entities().latest()) : of(review);
    Feed feed = last.feed();
    Serial start =
        after
            .map(
                it ->
                    RUN.matcher(it).matches()
                        ? feed.endOfRun(Long.parseLong(it))
                        : Serial.parse(it, "Give a run's number or a cursor. A cursor"))
            .orElseGet(feed::startOfRun);
    if (!toTheEnd && start.run() > review.run()) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "That cursor is past run " + review.run() + ".");
    }
    return feed.after(start, limit);
  }

  public Serial cursor() {
    return table.cursor();
  }

  public Page list(Filter filter, Window window) {
    EntitySet selected = select(filter);
    List<Row> rows = new ArrayList<>();
    for (Iterator<Entity> all = selected.from(window.offset());
        all.hasNext() && rows.size() < window.limit(); ) {
      Entity entity = all.next();
      boolean conflict = isInConflict(entity);
      rows.add(
          withRecordsOf(
              entity,
              records ->
                  new Row(
                      entity.id(),
                      records.size(),
                      conflict,
                      new Window(0, RECORDS_IN_A_ROW).of(records))));
    }
    return new Page(
        review.run(),
        selected.count(),
        window.offset(),
        cursor(),
        table.manifest().revision(),
        rows);
  }

  /**
   * For an id that was merged into another, that one's. Only the feed knows whose an ended one was.
   */
  public Detail show(Serial id, Window window) throws InterruptedException {
    Entity entity = table.find(id).orElse(null);
    if (entity == null) {
      if (review.isLimited() && !feed().tellsOf(table.resolve(id))) {
        throw review.beyondScope();
      }
      return new Detail(
          review.run(),
          table.resolve(id),
          "ended",
          0,
          false,
          window.offset(),
          List.of(),
          List.of(),
          List.of(),
          List.of());
    } else if (review.isLimited()
        && entity.records().stream().noneMatch(it -> review.sees(it.office()))) {
      throw review.beyondScope();
    }
    return read(entity, graph -> detailOf(entity, graph, window));
  }

  private Detail detailOf(Entity entity, EntityGraph graph, Window window) {
    List<RecordName> records = review.isLimited() ? graph.records() : entity.records();
    List<EntityGraph.Conflict> conflicts =
        entity.isInConflict() ? graph.conflicts(MOST_CONFLICTS) : List.of();
    List<ClusterName> clusters =
        Arrays.stream(graph.recordOfEachCluster())
            .boxed()
            .flatMap(
                it ->
                    review.clusters().numberOf(it).stream()
                        .mapToObj(number -> new ClusterName(review.records().rule(it), number)))
            .limit(MOST_CLUSTERS)
            .toList();
    Set<Link.Ends> linked = graph.links();
    return new Detail(
        review.run(),
        entity.id(),
        "live",
        records.size(),
        needsTheGraph(entity) ? !conflicts.isEmpty() : entity.isInConflict(),
        window.offset(),
        window.of(records),
        clusters,
        table.links().all().stream().filter(it -> linked.contains(it.ends())).toList(),
        conflicts);
  }

  /** A row for each record of the user's offices, since their feed tells of no other. */
  void writeTo(EntitySet selected, OutputStream out, PairFormat format) throws IOException {
    TableWriter rows = new TableWriter(List.of("entity", "office", "id"), format, out);
    for (Iterator<Entity> all = selected.from(0); all.hasNext(); ) {
      Entity entity = all.next();
      String id = entity.id().toString();
      for (RecordName record : entity.records()) {
        if (review.sees(record.office())) {
          rows.row(List.of(id, record.office(), record.id()));
        }
      }
    }
  }

  Review review() {
    return review;
  }

  /** The office and the sizes are the entity's own. The other filters need one of its clusters. */
  EntitySet select(Filter filter, Selection selection) {
    EntitySet selected = select(filter);
    if (selection.mostSize() < Long.MAX_VALUE) {
      selected.keep(it -> withRecordsOf(it, List::size) <= selection.mostSize());
    }
    Selection ofClusters = selection.beyondOfficeAndLeastSize(Long.MAX_VALUE);
    if (ofClusters.concernsPairs() || ofClusters.concernsWholeClusters()) {
      IntPredicate chosen = ofClusters.byCluster(review);
      selected.keep(
          entity ->
              entity.records().stream()
                  .filter(it -> review.sees(it.office()))
                  .anyMatch(it -> review.versions(it.office(), it.id()).anyMatch(chosen)));
    }
    return selected;
  }

  EntitySet select(Filter filter) {
    EntitySet selected = new EntitySet(table);
    filter.office().ifPresent(review::requireAnyOf);
    if (filter.id().isPresent()) {
      selected.keepOnly(table.of(new RecordName(filter.office().orElseThrow(), filter.id().get())));
    } else if (filter.office().isPresent()) {
      selected.keepWithAnyOf(List.of(filter.office().get()));
    } else if (review.isLimited()) {
      selected.keepWithAnyOf(review.user().scope());
    }
    if (filter.inConflict()) {
      selected.keepInConflict();
    }
    if (filter.minSize() > 2) {
      selected.keepOfAtLeast(filter.minSize());
      selected.keep(it -> withRecordsOf(it, List::size) >= filter.minSize());
    }
    if (filter.inConflict()) {
      selected.keep(this::isInConflict);
    }
    return selected;
  }

  /**
   * A lone record of another office can be tied only to records that the user sees, or erased ones.
   */
  private <T> T withRecordsOf(Entity entity, Function<List<RecordName>, T> reading) {
    List<RecordName> all = entity.records();
    return review.isLimited()
            && (entity.hasAnErasedRecord()
                || all.stream().filter(it -> !review.sees(it.office())).limit(2).count() > 1)
        ? read(entity, graph -> reading.apply(graph.records()))
        : reading.apply(all);
  }

  private boolean isInConflict(Entity entity) {
    return entity.isInConflict()
        && (!needsTheGraph(entity) || read(entity, graph -> !graph.conflicts(1).isEmpty()));
  }

  /** A conflict's only path may be hidden from the user, or have led through an erased record. */
  private boolean needsTheGraph(Entity entity) {
    return review.isLimited() || entity.hasAnErasedRecord();
  }

  private <T> T read(Entity entity, Function<EntityGraph, T> reading) {
    try (EntityGraphs.Room room = store.room()) {
      return reading.apply(graphs().of(entity, room::growTo));
    }
  }

  private Feed feed() {
    return new Feed(table, it -> store.file(table, it), review::sees);
  }

  private synchronized EntityGraphs graphs() {
    graphs = graphs == null ? new EntityGraphs(table, review.result(), review::sees) : graphs;
    return graphs;
  }

  private static String whyNone(Review review) {
    return review.interim() != null
        ? "An interim result has no entities. Only a complete run issues ids."
        : "Run %d has no entities. Runs have them once all nodes are upgraded; if they are, `nearjoin status` says why."
            .formatted(review.run());
  }
}
