package nearjoin.history;

import static nearjoin.history.Violation.Kind.NOT_ERASED;
import static nearjoin.history.Violation.Kind.WRONG_ENTITIES;
import static nearjoin.history.Violation.Kind.WRONG_FEED;
import static nearjoin.history.Violation.Kind.WRONG_ID;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Holds exports and the feed against docs/entities.md. */
final class EntityChecker {
  /** The records of each entity, by its id. */
  record Export(
      String voter,
      long newestSeenBefore,
      History.Erased erased,
      long run,
      String cursor,
      Map<String, List<String>> entities) {
    @Override
    public String toString() {
      return "the export of run " + run + " from " + voter;
    }
  }

  record Change(
      String kind,
      String entity,
      String into,
      List<String> records,
      Optional<List<String>> remaining) {}

  /** What the feed gave from one export's cursor to the run of a later one. */
  record Replay(Export from, List<Change> changes, Export to) {}

  private final RightRuns runs;
  private final Links links;
  private final Separations separations;
  private final List<Violation> violations = new ArrayList<>();

  private EntityChecker(RightRuns runs, Links links, Separations separations) {
    this.runs = runs;
    this.links = links;
    this.separations = separations;
  }

  static List<Violation> check(
      RightRuns runs,
      Links links,
      Separations separations,
      List<Export> exports,
      List<Replay> replays) {
    EntityChecker checker = new EntityChecker(runs, links, separations);
    NavigableMap<Long, Export> firsts = new TreeMap<>();
    for (Export export : exports) {
      runs.named(export.run(), export.newestSeenBefore(), export.toString(), checker.violations)
          .ifPresent(
              run -> {
                checker.checkGroups(export, run);
                checker.checkSameIds(firsts.computeIfAbsent(run.number(), _ -> export), export);
              });
    }
    checker.checkIdsOverTime(firsts);
    Set<String> issued = new HashSet<>();
    replays.forEach(replay -> checker.checkReplay(replay, issued));
    return checker.violations;
  }

  /**
   * A limited auditor's export must be the office's part of the full one, and follow their feed.
   */
  static List<Violation> checkLimited(
      RightRuns runs,
      String office,
      List<Export> full,
      List<Export> limited,
      List<Replay> replays) {
    EntityChecker checker = new EntityChecker(runs, new Links(), new Separations());
    for (Export export : limited) {
      var _ =
          runs.named(
              export.run(), export.newestSeenBefore(), export.toString(), checker.violations);
      full.stream()
          .filter(it -> it.run() == export.run())
          .findFirst()
          .ifPresent(it -> checker.checkPart(export, it, office));
    }
    Set<String> issued = new HashSet<>();
    replays.forEach(replay -> checker.checkReplay(replay, issued));
    return checker.violations;
  }

  private void checkPart(Export part, Export full, String office) {
    Predicate<String> kept = it -> !runs.everErased.contains(it);
    Set<List<String>> right =
        rows(full.entities(), kept.and(it -> Pair.officeOf(it).equals(office)));
    Set<List<String>> found = rows(part.entities(), kept);
    if (!found.equals(right)) {
      report(WRONG_ENTITIES, part + " for " + office + Checker.difference(right, found));
    }
  }

  /** Whatever is surely tied is in one entity, and each entity hangs together by possible ties. */
  private void checkGroups(Export export, RightRuns.Run run) {
    Set<String> erased = export.erased().perhaps();
    Map<String, String> entityOf = entityOf(export.entities(), _ -> true);
    if (entityOf.size() < export.entities().values().stream().mapToInt(List::size).sum()) {
      report(WRONG_ENTITIES, export + " has a record twice");
    }
    export.erased().surely().stream()
        .filter(entityOf::containsKey)
        .forEach(record -> report(NOT_ERASED, export + " has " + record));
    Predicate<Links.Ends> within =
        tie ->
            entityOf.containsKey(tie.first())
                && entityOf.get(tie.first()).equals(entityOf.get(tie.second()));
    ties(run, true)
        .filter(tie -> !tie.hasAnyOf(erased) && !within.test(tie))
        .findFirst()
        .ifPresent(tie -> report(WRONG_ENTITIES, export + " parts " + tie));
    Map<String, String> parents = new HashMap<>();
    ties(run, false)
        .filter(tie -> tie.hasAnyOf(erased) || within.test(tie))
        .forEach(tie -> parents.put(root(parents, tie.first()), root(parents, tie.second())));
    Set<String> bereft = roots(parents, erased);
    for (List<String> records : export.entities().values()) {
      Set<String> roots = roots(parents, records);
      if (roots.size() > 1 || (records.size() < 2 && !bereft.containsAll(roots))) {
        report(WRONG_ENTITIES, export + " has an entity that nothing ties together: " + records);
      }
    }
  }

  /**
   * The pairs and links that surely count, or all that may. A link whose record is in no pair may
   * stay as it was if that office is silent, so only the last run, which met no fault, settles it.
   */
  private Stream<Links.Ends> ties(RightRuns.Run run, boolean surely) {
    boolean calm = run.number() == runs.complete.lastKey();
    Set<String> known = calm ? run.records().keySet() : run.pairedWithout(runs.everErased);
    Predicate<Links.Ends> counts =
        surely
            ? it -> links.lives.get(it).isSurelyIn(run) && it.areIn(known)
            : it -> links.lives.get(it).isPerhapsIn(run) && (!calm || it.areIn(known));
    return Stream.concat(
        run.pairs().stream()
            .map(it -> new Links.Ends(it.first(), it.second()))
            .filter(
                it ->
                    surely
                        ? !separations.perhapsParts(it, run, runs)
                        : !separations.surelyParts(it, run, runs)),
        links.lives.keySet().stream().filter(counts));
  }

  private void checkSameIds(Export first, Export other) {
    Predicate<String> kept = record -> !runs.everErased.contains(record);
    if (!entityOf(first.entities(), kept).equals(entityOf(other.entities(), kept))) {
      report(WRONG_ID, other + " differs from " + first);
    }
  }

  private void checkIdsOverTime(NavigableMap<Long, Export> byRun) {
    Set<String> gone = new HashSet<>();
    for (Export export : byRun.values()) {
      export.entities().keySet().stream()
          .filter(gone::contains)
          .forEach(id -> report(WRONG_ID, id + " is back in " + export));
      Long next = runs.complete.higherKey(export.run());
      if (next != null && byRun.containsKey(next)) {
        checkHeirs(export, byRun.get(next), gone);
      }
    }
  }

  /** An id stays with some of its records, and with all of them if they are all the entity. */
  private void checkHeirs(Export before, Export after, Set<String> gone) {
    Set<String> nearErased = nearErased(before, after);
    Map<Set<String>, String> idsAfter = new HashMap<>();
    after.entities().forEach((id, records) -> idsAfter.put(Set.copyOf(records), id));
    before
        .entities()
        .forEach(
            (id, records) -> {
              if (!Collections.disjoint(nearErased, records)) {
                return;
              }
              List<String> heirs = after.entities().get(id);
              if (heirs == null) {
                gone.add(id);
              } else if (Collections.disjoint(heirs, records)) {
                report(WRONG_ID, id + " has gone to strangers in " + after);
              }
              if (!idsAfter.getOrDefault(Set.copyOf(records), id).equals(id)) {
                report(WRONG_ID, "the unchanged " + id + " has another id in " + after);
              }
            });
  }

  /** An erased record may have carried an id from one entity to another, unseen. */
  private Set<String> nearErased(Export before, Export after) {
    return Stream.of(before, after)
        .flatMap(export -> ties(runs.complete.get(export.run()), false))
        .filter(tie -> tie.hasAnyOf(runs.everErased))
        .flatMap(tie -> Stream.of(tie.first(), tie.second()))
        .collect(Collectors.toSet());
  }

  /** The follower may keep an erased record for only as long as a run has it. */
  private void checkReplay(Replay replay, Set<String> issued) {
    Map<String, Set<String>> copy = new HashMap<>();
    replay.from().entities().forEach((id, records) -> copy.put(id, new HashSet<>(records)));
    issued.addAll(copy.keySet());
    Set<String> known = Set.copyOf(issued);
    for (Change change : replay.changes()) {
      String fresh = change.kind().equals("created") ? change.entity() : change.into();
      if (Set.of("created", "split").contains(change.kind()) && known.contains(fresh)) {
        report(WRONG_ID, "the feed issues a used id in " + change);
      }
      issued.add(fresh);
      apply(change, copy);
    }
    RightRuns.Run run = runs.complete.get(replay.to().run());
    Predicate<String> judged =
        it -> !runs.everErased.contains(it) || run == null || !run.records().containsKey(it);
    Set<List<String>> replayed = rows(copy, judged);
    Set<List<String>> exported = rows(replay.to().entities(), judged);
    if (!replayed.equals(exported)) {
      report(
          WRONG_FEED,
          "the feed from %s to %s%s"
              .formatted(replay.from(), replay.to(), Checker.difference(exported, replayed)));
    }
  }

  private void apply(Change change, Map<String, Set<String>> copy) {
    Set<String> records = copy.computeIfAbsent(change.entity(), _ -> new HashSet<>());
    switch (change.kind()) {
      case "created", "joined" -> records.addAll(change.records());
      case "left", "split" -> {
        change.records().forEach(records::remove);
        change.remaining().ifPresent(records::retainAll);
      }
      case "merged", "ended" -> copy.remove(change.entity());
      default -> report(WRONG_FEED, "the feed has the unknown " + change);
    }
    if (Set.of("split", "merged").contains(change.kind())) {
      copy.computeIfAbsent(change.into(), _ -> new HashSet<>()).addAll(change.records());
    }
  }

  /** Each a record and its entity. */
  private static Set<List<String>> rows(
      Map<String, ? extends Collection<String>> entities, Predicate<String> wanted) {
    Set<List<String>> rows = new HashSet<>();
    entities.forEach(
        (id, records) -> records.stream().filter(wanted).forEach(it -> rows.add(List.of(it, id))));
    return rows;
  }

  private static Map<String, String> entityOf(
      Map<String, List<String>> entities, Predicate<String> wanted) {
    Map<String, String> ids = new HashMap<>();
    rows(entities, wanted).forEach(row -> ids.put(row.getFirst(), row.getLast()));
    return ids;
  }

  private static Set<String> roots(Map<String, String> parents, Collection<String> records) {
    return records.stream().map(it -> root(parents, it)).collect(Collectors.toSet());
  }

  private static String root(Map<String, String> parents, String record) {
    String root = record;
    while (!parents.getOrDefault(root, root).equals(root)) {
      root = parents.get(root);
    }
    parents.put(record, root);
    return root;
  }

  private void report(Violation.Kind kind, String detail) {
    violations.add(new Violation(kind, detail));
  }
}
