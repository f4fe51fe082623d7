package nearjoin.verdicts.carrying;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.concurrent.Replies;
import nearjoin.verdicts.model.Subject;

/**
 * What offices say of their records. What is wanted and not yet known is collected, so that each
 * office is asked once for many subjects.
 */
final class OfficeAnswers {
  private final StoreContext context;

  /** Ids by office and question. */
  private final Map<String, Map<Question<?>, Set<String>>> wanted = new ConcurrentHashMap<>();

  private final Map<Asked, Optional<?>> answers = new ConcurrentHashMap<>();

  /** Equal questions are asked together. */
  interface Question<A> {
    /** By id, less those that the office cannot tell of. Throws if it does not answer. */
    Map<String, A> ask(StoreContext context, String office, List<String> ids)
        throws InterruptedException;
  }

  private record Asked(Subject.Name name, Question<?> question) {}

  OfficeAnswers(StoreContext context) {
    this.context = context;
  }

  /**
   * One answer for each name, which is empty if its office cannot tell. There is no list until the
   * offices have answered.
   */
  @SuppressWarnings("unchecked") // Each answer is kept under the question that gave it.
  <A> Optional<List<Optional<A>>> of(
      List<Subject.Name> names, Function<String, Question<A>> byOffice) {
    List<Optional<A>> known = new ArrayList<>();
    for (Subject.Name name : names) {
      Question<A> question = byOffice.apply(name.office());
      Asked asked = new Asked(name, question);
      if (answers.containsKey(asked)) {
        known.add((Optional<A>) answers.get(asked));
      } else {
        wanted
            .computeIfAbsent(name.office(), _ -> new ConcurrentHashMap<>())
            .computeIfAbsent(question, _ -> ConcurrentHashMap.newKeySet())
            .add(name.id());
      }
    }
    return Optional.of(known).filter(it -> it.size() == names.size());
  }

  /**
   * Asks for what is wanted. It passes over the absent offices, and adds those that do not answer.
   *
   * @return whether any has answered
   */
  boolean ask(Set<String> absent) throws InterruptedException {
    List<String> offices = wanted.keySet().stream().filter(it -> !absent.contains(it)).toList();
    Replies<Nothing> replies = Parallel.askEach(offices, this::ask);
    absent.addAll(replies.failures().keySet());
    wanted.clear();
    return !replies.answers().isEmpty();
  }

  private Nothing ask(String office) throws InterruptedException {
    boolean retired = !context.log().read(state -> state.roster().hasMember(office));
    for (Map.Entry<Question<?>, Set<String>> some :
        Objects.requireNonNull(wanted.get(office)).entrySet()) {
      List<String> ids = some.getValue().stream().sorted().toList();
      Map<String, ?> told = retired ? Map.of() : some.getKey().ask(context, office, ids);
      for (String id : ids) {
        answers.put(
            new Asked(new Subject.Name(office, id), some.getKey()),
            Optional.ofNullable(told.get(id)));
      }
    }
    return NOTHING;
  }
}
