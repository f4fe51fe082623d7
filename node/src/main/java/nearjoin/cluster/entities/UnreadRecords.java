package nearjoin.cluster.entities;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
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
import nearjoin.records.sources.InputReport;
import nearjoin.records.sources.UnreadColumn;
import nearjoin.records.store.Position;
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

  /** Throws {@code UNREACHABLE} while an office that has reported a lost column is silent. */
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
    Map<RecordName, Legibility> now = ask(unpaired);
    return new Undecided(
        List.copyOf(unread), unpaired.stream().filter(it -> isGone(it, now.get(it))).toList());
  }

  private List<Undecided.Unread> stillUnread() throws InterruptedException {
    List<Undecided.Unread> known = before.manifest().unread();
    Map<RecordName, Legibility> now = ask(known.stream().map(Undecided.Unread::name).toList());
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
    Map<String, Legibilities> questions = questionsAbout(parted(base));
    Replies<Map<String, List<String>>> replies =
        Parallel.askEach(
            questions.keySet(),
            office ->
                Objects.requireNonNull(questions.get(office))
                    .askForColumnsLostSince(
                        Objects.requireNonNull(base.run().cutoffs().get(office)), context, office));
    for (Map.Entry<String, NearjoinException> failure : replies.failures().entrySet()) {
      if (failure.getValue().code().mayPass() && hasStoppedAColumn(failure.getKey())) {
        throw new NearjoinException(
            ErrorCode.UNREACHABLE,
            failure.getKey() + " has yet to tell why some of its records have lost their pairs.",
            failure.getValue());
      }
    }
    List<Undecided.Unread> unread = new ArrayList<>();
    replies
        .answers()
        .forEach(
            (office, lost) ->
                lost.forEach(
                    (id, columns) ->
                        columns.forEach(
                            it ->
                                unread.add(new Undecided.Unread(new RecordName(office, id), it)))));
    return unread;
  }

  /** The records that may have been written since, in clusters that have come apart. */
  private Set<RecordName> parted(Base base) {
    Set<RecordName> names = new TreeSet<>();
    List<BitSet> gone = base.result().segments().clustersNotIn(result.segments());
    for (LiveSegment old : base.result().segments().all()) {
      BitSet clusters = gone.get(old.place());
      if (clusters.isEmpty()
          || run.settings().ofRule(old.rule()).filter(Legibilities::namesColumns).isEmpty()) {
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

  /** As it told with its cutoff. No other office is waited for, since some is always away. */
  private boolean hasStoppedAColumn(String office) {
    InputReport told = run.inputs().get(office);
    return told != null
        && told.unread().stream().anyMatch(it -> it.cause() != UnreadColumn.Cause.UNREADABLE);
  }

  private boolean areTogether(int[] records) {
    return Arrays.stream(records).noneMatch(it -> it == RecordTable.ABSENT)
        && Arrays.stream(records).mapToObj(result.clusters()::numberOf).distinct().count() == 1;
  }

  private boolean isGone(RecordName name, @Nullable Legibility told) {
    return !run.cutoffs().containsKey(name.office()) || (told != null && !told.exists());
  }

  /** It leaves out what nobody can tell now. */
  private Map<RecordName, Legibility> ask(Collection<RecordName> names)
      throws InterruptedException {
    Map<String, Legibilities> questions = questionsAbout(names);
    Map<RecordName, Legibility> told = new HashMap<>();
    Parallel.askEach(
            questions.keySet(),
            office -> Objects.requireNonNull(questions.get(office)).ask(context, office))
        .answers()
        .forEach(
            (office, own) -> own.forEach((id, it) -> told.put(new RecordName(office, id), it)));
    return told;
  }

  /** By office, less those that have retired. */
  private Map<String, Legibilities> questionsAbout(Collection<RecordName> names) {
    Map<String, Legibilities> questions = new HashMap<>();
    for (RecordName name : new TreeSet<>(names)) {
      Position cutoff = run.cutoffs().get(name.office());
      if (cutoff != null) {
        questions
            .computeIfAbsent(
                name.office(), _ -> new Legibilities(run.settings(), cutoff, new ArrayList<>()))
            .ids()
            .add(name.id());
      }
    }
    questions.keySet().removeIf(it -> !context.log().read(state -> state.roster().hasMember(it)));
    return questions;
  }
}
