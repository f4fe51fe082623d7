package nearjoin.cluster.verdicts;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.resultstore.FieldDigests;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.cluster.resultstore.TokenDigests;
import nearjoin.common.codec.Hashes;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.concurrent.Replies;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;

/**
 * Digests of subjects' tokens, from their offices. What is wanted and not yet known is collected,
 * so that each office is asked once for many subjects.
 */
final class SubjectDigests {
  private static final String WHOLE = "";

  private final StoreContext context;

  /** Ids by office and question. */
  private final Map<String, Map<Question, Set<String>>> wanted = new ConcurrentHashMap<>();

  /** By field, or under {@link #WHOLE}. Empty where an office cannot tell. */
  private final Map<Version, Map<String, Long>> digests = new ConcurrentHashMap<>();

  private record Question(Position cutoff, Reading reading, boolean byField) {}

  private record Version(Subject.Name name, Question question) {}

  SubjectDigests(StoreContext context) {
    this.context = context;
  }

  /** Empty until the offices have answered, and {@link TokenDigests#UNKNOWN} if one cannot tell. */
  OptionalLong of(List<Subject.Name> names, List<Fact.Share> shares, Reading reading) {
    return sums(names, shares, reading, false).stream()
        .mapToLong(it -> it.isEmpty() ? TokenDigests.UNKNOWN : it.firstEntry().getValue() | 1)
        .findAny();
  }

  /** Empty until the offices have answered. It has no field if one cannot tell. */
  Optional<Fact.ByField> byField(
      List<Subject.Name> names, List<Fact.Share> shares, Reading reading) {
    boolean canAsk =
        context.log().read(state -> state.roster().clusterVersion() >= Release.SECOND_VERSION);
    return (canAsk
            ? sums(names, shares, reading, true)
            : Optional.<SortedMap<String, Long>>of(new TreeMap<>()))
        .map(
            it ->
                new Fact.ByField(
                    reading, FieldDigests.areFewEnough(it.keySet()) ? it : new TreeMap<>()));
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

  private Optional<SortedMap<String, Long>> sums(
      List<Subject.Name> names, List<Fact.Share> shares, Reading reading, boolean byField) {
    Map<String, Question> questions = new HashMap<>();
    shares.forEach(it -> questions.put(it.office(), new Question(it.cutoff(), reading, byField)));
    TreeMap<String, Long> sums = new TreeMap<>();
    boolean unknown = false;
    boolean waits = false;
    for (Subject.Name name : names) {
      Question question = Objects.requireNonNull(questions.get(name.office()));
      Map<String, Long> known = digests.get(new Version(name, question));
      if (known == null) {
        waits = true;
        wanted
            .computeIfAbsent(name.office(), _ -> new ConcurrentHashMap<>())
            .computeIfAbsent(question, _ -> ConcurrentHashMap.newKeySet())
            .add(name.id());
      } else {
        unknown |= known.isEmpty();
        long hash = name.hash();
        known.forEach((field, digest) -> sums.merge(field, Hashes.mix(hash ^ digest), Long::sum));
      }
    }
    return waits ? Optional.empty() : Optional.of(unknown ? new TreeMap<>() : sums);
  }

  private Nothing ask(String office) throws InterruptedException {
    boolean retired = !context.log().read(state -> state.roster().hasMember(office));
    for (Map.Entry<Question, Set<String>> some :
        Objects.requireNonNull(wanted.get(office)).entrySet()) {
      List<String> ids = some.getValue().stream().sorted().toList();
      Map<String, Map<String, Long>> answers = retired ? Map.of() : ask(office, some.getKey(), ids);
      ids.forEach(
          id ->
              digests.put(
                  new Version(new Subject.Name(office, id), some.getKey()),
                  answers.getOrDefault(id, Map.of())));
    }
    return NOTHING;
  }

  private Map<String, Map<String, Long>> ask(String office, Question question, List<String> ids)
      throws InterruptedException {
    MatchSettings settings = question.reading().settings();
    if (question.byField()) {
      return new FieldDigests(settings, question.cutoff(), ids).ask(context, office);
    }
    return new TokenDigests(settings, List.of(question.cutoff()), ids)
        .ask(context, office).entrySet().stream()
            .filter(it -> it.getValue()[0] != TokenDigests.UNKNOWN)
            .collect(Collectors.toMap(Map.Entry::getKey, it -> Map.of(WHOLE, it.getValue()[0])));
  }
}
