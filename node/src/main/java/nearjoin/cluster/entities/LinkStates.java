package nearjoin.cluster.entities;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.concurrent.Replies;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.entities.Link;
import nearjoin.entities.Links;
import nearjoin.entities.RecordName;
import nearjoin.records.store.Position;
import nearjoin.results.query.Result;
import org.jspecify.annotations.Nullable;

/**
 * Tells which links count in a run: those whose two records it has. A result names only records
 * that match, so the offices are asked about the others. While one does not answer, no link becomes
 * active through it. An active one may have lost its record there, so the run waits for the answer.
 *
 * @param earlierCutoffs those of the run that the links' states are from, if it is remembered
 */
record LinkStates(
    StoreContext context, RunReport run, Result result, Map<String, Position> earlierCutoffs) {
  /** The links that differ from a table's own, given the auditors' changes since. */
  List<Link> changes(Links before, List<Link> waiting) throws InterruptedException {
    Map<Link.Ends, Link> former = before.byEnds();
    List<Link> links = before.with(waiting).all();
    Map<RecordName, Boolean> held =
        held(links.stream().flatMap(it -> it.ends().both()).distinct().toList());
    requireKnown(
        links.stream()
            .map(Link::ends)
            .filter(Set.copyOf(before.active())::contains)
            .flatMap(Link.Ends::both),
        held);
    // A run's cutoff may be older than a link, and than the record that it names.
    Map<RecordName, Boolean> heldNow = new ConcurrentHashMap<>();
    var _ =
        ask(
            links.stream()
                .filter(it -> it.state() == Link.State.WAITING)
                .flatMap(it -> it.ends().both())
                .filter(
                    it ->
                        Boolean.FALSE.equals(held.get(it))
                            && run.cutoffs().containsKey(it.office()))
                .distinct(),
            _ -> null,
            heldNow);
    Predicate<RecordName> isGone =
        it -> !run.cutoffs().containsKey(it.office()) || Boolean.FALSE.equals(heldNow.get(it));
    List<Link> changes = new ArrayList<>();
    for (Link link : links) {
      Link earlier = former.remove(link.ends());
      List<Boolean> known = link.ends().both().map(held::get).filter(Objects::nonNull).toList();
      boolean tooNew = link.state() == Link.State.WAITING && link.ends().both().noneMatch(isGone);
      Link.State state =
          known.contains(false)
              ? (tooNew ? Link.State.WAITING : Link.State.DORMANT)
              : known.size() == 2
                  ? Link.State.ACTIVE
                  : Objects.requireNonNullElse(earlier, link).state();
      if (!link.in(state).equals(earlier)) {
        changes.add(link.in(state));
      }
    }
    former.values().forEach(it -> changes.add(it.in(Link.State.WITHDRAWN)));
    return changes;
  }

  /**
   * Asks again about those that may have gone unseen, and throws if waiting may bring the answer.
   */
  private void requireKnown(Stream<RecordName> names, Map<RecordName, Boolean> held)
      throws InterruptedException {
    Replies<Set<String>> replies =
        ask(
            names.filter(it -> !held.containsKey(it) && mayHaveChanged(it.office())).distinct(),
            it -> run.cutoffs().get(it),
            held);
    for (Map.Entry<String, NearjoinException> failure : replies.failures().entrySet()) {
      if (failure.getValue().code().mayPass()) {
        throw new NearjoinException(
            ErrorCode.UNREACHABLE,
            failure.getKey() + " has yet to tell which linked records it has.",
            failure.getValue());
      }
    }
  }

  private boolean mayHaveChanged(String office) {
    return !Objects.equals(run.cutoffs().get(office), earlierCutoffs.get(office))
        && context.log().read(it -> it.roster().hasMember(office));
  }

  /** It leaves out the records of which nobody can tell now. */
  private Map<RecordName, Boolean> held(List<RecordName> names) throws InterruptedException {
    Map<RecordName, Boolean> held = new ConcurrentHashMap<>();
    names.parallelStream()
        .forEach(
            it -> {
              if (!run.cutoffs().containsKey(it.office())) {
                held.put(it, false);
              } else if (result.records().versionsOf(it.office(), it.id()).findAny().isPresent()) {
                held.put(it, true);
              }
            });
    var _ =
        ask(names.stream().filter(it -> !held.containsKey(it)), it -> run.cutoffs().get(it), held);
    return held;
  }

  /** Adds what the offices answer to what is known. */
  private Replies<Set<String>> ask(
      Stream<RecordName> names,
      Function<String, @Nullable Position> cutoffs,
      Map<RecordName, Boolean> held)
      throws InterruptedException {
    Map<String, HeldIds> questions = new HashMap<>();
    for (RecordName name : names.sorted().toList()) {
      questions
          .computeIfAbsent(name.office(), it -> new HeldIds(cutoffs.apply(it), new ArrayList<>()))
          .ids()
          .add(name.id());
    }
    return Parallel.askEach(
        questions.keySet(),
        office -> {
          HeldIds question = Objects.requireNonNull(questions.get(office));
          Set<String> found = question.ask(context, office);
          question.ids().forEach(id -> held.put(new RecordName(office, id), found.contains(id)));
          return found;
        });
  }
}
