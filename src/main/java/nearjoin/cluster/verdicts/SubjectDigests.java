package nearjoin.cluster.verdicts;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.cluster.resultstore.TokenDigests;
import nearjoin.common.codec.Hashes;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.concurrent.Replies;
import nearjoin.records.store.Position;

/**
 * Digests of subjects' tokens, from their offices. What is wanted and not yet known is collected,
 * so that each office is asked once for many subjects.
 */
final class SubjectDigests {
  private final StoreContext context;

  /** Ids by office and question. */
  private final Map<String, Map<Question, Set<String>>> wanted = new ConcurrentHashMap<>();

  private final Map<Version, Long> digests = new ConcurrentHashMap<>();

  private record Question(Position cutoff, Reading reading) {}

  private record Version(Subject.Name name, Question question) {}

  SubjectDigests(StoreContext context) {
    this.context = context;
  }

  /** Empty until the offices have answered, and {@link TokenDigests#UNKNOWN} if one cannot tell. */
  OptionalLong of(List<Subject.Name> names, List<Fact.Share> shares, Reading reading) {
    Map<String, Question> questions = new HashMap<>();
    shares.forEach(it -> questions.put(it.office(), new Question(it.cutoff(), reading)));
    long sum = 0;
    boolean unknown = false;
    boolean waits = false;
    for (Subject.Name name : names) {
      Question question = Objects.requireNonNull(questions.get(name.office()));
      Long digest = digests.get(new Version(name, question));
      if (digest == null) {
        waits = true;
        wanted
            .computeIfAbsent(name.office(), _ -> new ConcurrentHashMap<>())
            .computeIfAbsent(question, _ -> ConcurrentHashMap.newKeySet())
            .add(name.id());
      } else {
        unknown |= digest == TokenDigests.UNKNOWN;
        sum += Hashes.mix(name.hash() ^ digest);
      }
    }
    return waits ? OptionalLong.empty() : OptionalLong.of(unknown ? TokenDigests.UNKNOWN : sum | 1);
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
    for (Map.Entry<Question, Set<String>> ids :
        Objects.requireNonNull(wanted.get(office)).entrySet()) {
      Question question = ids.getKey();
      TokenDigests call =
          new TokenDigests(
              question.reading().settings(),
              List.of(question.cutoff()),
              ids.getValue().stream().sorted().toList());
      Map<String, long[]> answers = retired ? Map.of() : call.ask(context, office);
      for (String id : ids.getValue()) {
        long digest = answers.getOrDefault(id, new long[] {TokenDigests.UNKNOWN})[0];
        digests.put(new Version(new Subject.Name(office, id), question), digest);
      }
    }
    return NOTHING;
  }
}
