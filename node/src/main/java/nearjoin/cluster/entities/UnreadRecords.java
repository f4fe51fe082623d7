package nearjoin.cluster.entities;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.resultstore.Legibilities;
import nearjoin.cluster.resultstore.Legibility;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.concurrent.Replies;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.entities.EntityTable;
import nearjoin.entities.RecordName;
import nearjoin.entities.Undecided;
import nearjoin.results.RecordTable;
import nearjoin.results.StoredIds;
import nearjoin.results.query.Result;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.RecordFinder;
import org.jspecify.annotations.Nullable;

/**
 * Finds the records of entities that have lost a column which a rule reads, as when an office has
 * renamed it. Their pairs have gone, though nothing says that they are no duplicates. Each stays
 * {@link Undecided} until it is deleted, or that column is back or no longer named.
 */
record UnreadRecords(StoreContext context, RunReport run, Result result, EntityTable before) {
  /** The run that the table was made for. */
  record Base(RunReport run, Result result) {}

  /**
   * Throws {@code UNREACHABLE} while an office has yet to tell why its records lost their pairs.
   */
  Undecided find(Optional<Base> base) throws InterruptedException {
    Set<Undecided.Unread> unread = new LinkedHashSet<>(stillUnread());
    if (base.isPresent()) {
      unread.addAll(newlyUnread(base.get()));
    }
    unread.removeIf(it -> before.of(it.name()).isEmpty());
    List<RecordName> unpaired =
        unread.stream()
            .flatMap(it -> before.of(it.name()).stream())
            .distinct()
            .flatMap(it -> it.records().stream())
            .filter(it -> result.records().versionsOf(it.office(), it.id()).findAny().isEmpty())
            .toList();
    Map<RecordName, Legibility> now = ask(unpaired, run, false);
    return new Undecided(
        List.copyOf(unread), unpaired.stream().filter(it -> isGone(it, now.get(it))).toList());
  }

  private List<Undecided.Unread> stillUnread() throws InterruptedException {
    List<Undecided.Unread> known = before.manifest().unread();
    Map<RecordName, Legibility> now =
        ask(known.stream().map(Undecided.Unread::name).toList(), run, false);
    return known.stream()
        .filter(
            it -> {
              Legibility told = now.get(it.name());
              return !isGone(it.name(), told)
                  && (told == null || told.columns().lacking().contains(it.column()));
            })
        .toList();
  }

  private List<Undecided.Unread> newlyUnread(Base base) throws InterruptedException {
    Map<RecordName, Legibility> now = ask(parted(base), run, true);
    now.values().removeIf(it -> it.columns().lacking().isEmpty());
    List<Undecided.Unread> unread = new ArrayList<>();
    ask(now.keySet(), base.run(), true)
        .forEach(
            (name, then) ->
                Objects.requireNonNull(now.get(name))
                    .columnsLostSince(then.columns().read(), then.columns().unnamed())
                    .forEach(column -> unread.add(new Undecided.Unread(name, column))));
    return unread;
  }

  /** The records that may have been written since, in clusters that have come apart. */
  private Set<RecordName> parted(Base base) {
    Set<RecordName> names = new TreeSet<>();
    List<BitSet> gone = base.result().segments().clustersNotIn(result.segments());
    for (LiveSegment old : base.result().segments().all()) {
      BitSet clusters = gone.get(old.place());
      if (clusters.isEmpty() || !namesColumns(old.rule())) {
        continue;
      }
      int[] now =
          new RecordFinder(result.segments().all()).ofRule(old.rule()).withIdsOf(old, clusters);
      clusters.stream()
          .mapToObj(old.clusters()::members)
          .filter(members -> !areTogether(Arrays.stream(members).map(it -> now[it]).toArray()))
          .flatMapToInt(Arrays::stream)
          .filter(
              it ->
                  now[it] == RecordTable.ABSENT
                      || result.records().sequence(now[it]) != old.records().sequences().get(it))
          .mapToObj(
              it ->
                  new RecordName(
                      old.records().office(it), StoredIds.text(old.records().storedId(it))))
          .forEach(names::add);
    }
    names.removeIf(
        it ->
            Objects.equals(run.cutoffs().get(it.office()), base.run().cutoffs().get(it.office())));
    return names;
  }

  private boolean namesColumns(String rule) {
    return run.settings()
        .ofRule(rule)
        .filter(it -> it.readsRoles() || !it.namedFields().isEmpty())
        .isPresent();
  }

  private boolean areTogether(int[] records) {
    return Arrays.stream(records).noneMatch(it -> it == RecordTable.ABSENT)
        && Arrays.stream(records).mapToObj(result.clusters()::numberOf).distinct().count() == 1;
  }

  private boolean isGone(RecordName name, @Nullable Legibility told) {
    return !run.cutoffs().containsKey(name.office()) || (told != null && !told.exists());
  }

  /** Under this run's settings, at some run's cutoffs. It leaves out what nobody can tell. */
  private Map<RecordName, Legibility> ask(
      Collection<RecordName> names, RunReport asOf, boolean insist) throws InterruptedException {
    Map<String, List<String>> ids =
        names.stream()
            .filter(it -> asOf.cutoffs().containsKey(it.office()))
            .distinct()
            .collect(
                Collectors.groupingBy(
                    RecordName::office, Collectors.mapping(RecordName::id, Collectors.toList())));
    ids.keySet().removeIf(it -> !context.log().read(state -> state.roster().hasMember(it)));
    Replies<Map<String, Legibility>> replies =
        Parallel.askEach(
            ids.keySet(),
            office ->
                new Legibilities(
                        run.settings(),
                        Objects.requireNonNull(asOf.cutoffs().get(office)),
                        Objects.requireNonNull(ids.get(office)))
                    .ask(context, office));
    for (Map.Entry<String, NearjoinException> failure : replies.failures().entrySet()) {
      if (insist && failure.getValue().code().mayPass()) {
        throw new NearjoinException(
            ErrorCode.UNREACHABLE,
            failure.getKey() + " has yet to tell why some of its records have lost their pairs.",
            failure.getValue());
      }
    }
    Map<RecordName, Legibility> told = new TreeMap<>();
    replies
        .answers()
        .forEach(
            (office, own) -> own.forEach((id, it) -> told.put(new RecordName(office, id), it)));
    return told;
  }
}
