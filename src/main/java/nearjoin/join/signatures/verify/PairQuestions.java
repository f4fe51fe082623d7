package nearjoin.join.signatures.verify;

import java.nio.CharBuffer;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import nearjoin.join.signatures.messages.Answers;
import nearjoin.join.signatures.messages.Check;
import nearjoin.join.signatures.signature.SignatureId;

/** What verification asks one office in one round, and whom the answers are for. */
public final class PairQuestions {
  private final List<Check> checks = new ArrayList<>();
  private final List<List<Side>> forChecks = new ArrayList<>();
  private final List<Subject> forTokens = new ArrayList<>();
  private long tokensRead;

  public List<Check> checks() {
    return checks;
  }

  public long[] tokens() {
    return forTokens.stream().mapToLong(subject -> SignatureId.place(subject.id)).toArray();
  }

  /** The tokens that the office must go through for this. */
  public long tokensRead() {
    return tokensRead;
  }

  /**
   * Adds what the subject's pairs wait for. If a partner's home is away, that is the whole token
   * set: the pair can then be decided whenever that home is back, whoever else is up.
   */
  void add(Subject subject, IntPredicate isAway, long mostTokens) {
    if (subject.tokens == null
        && subject.candidates.stream().anyMatch(it -> needsTokens(it, subject, isAway))) {
      forTokens.add(subject);
      tokensRead += subject.size;
      return;
    }
    // Pairs with look-alikes often have the same question for a record, which is then asked once.
    Map<List<Object>, List<Side>> askers = new HashMap<>();
    boolean lacksName = subject.name == Subject.NO_NAME;
    for (Candidate pair : subject.candidates) {
      if (pair.awaits(subject) && tokensRead < mostTokens) {
        // A match always passes through a digest, and many false candidates never do.
        Check check =
            pair.question(subject, lacksName && pair.stage() == Candidate.Stage.REMAINDERS);
        List<Side> sides = askers.computeIfAbsent(topicOf(check), _ -> new ArrayList<>(1));
        if (sides.isEmpty()) {
          checks.add(check);
          forChecks.add(sides);
          lacksName &= !check.wantsName();
          tokensRead += subject.size;
        }
        sides.add(pair.sideOf(subject));
      }
    }
  }

  /** Takes note of the answers, and returns whom they were about. */
  List<Subject> accept(Answers answers) {
    int name = answers.names().length - (int) checks.stream().filter(Check::wantsName).count();
    for (int i = 0; i < checks.size(); i++) {
      for (Side side : forChecks.get(i)) {
        side.accept(checks.get(i).wanted(), answers.checks().get(i));
      }
      if (checks.get(i).wantsName()) {
        forChecks.get(i).getFirst().subject.name = answers.names()[name++];
      }
    }
    for (int i = 0; i < forTokens.size(); i++) {
      forTokens.get(i).name = answers.tokens().get(i).name();
      forTokens.get(i).tokens = SortedTokens.of(answers.tokens().get(i).tokens());
    }
    return Stream.concat(
            forChecks.stream().map(sides -> sides.getFirst().subject), forTokens.stream())
        .distinct()
        .toList();
  }

  /** Equal for two checks of one record that have the same answer. */
  private static List<Object> topicOf(Check check) {
    Object wanted =
        check.wanted() instanceof Check.Digest(char[] locator)
            ? CharBuffer.wrap(locator)
            : check.wanted();
    int step = check.dropped().length == 0 ? 0 : check.step();
    return List.of(step, IntBuffer.wrap(check.dropped()), wanted);
  }

  private static boolean needsTokens(Candidate pair, Subject end, IntPredicate isAway) {
    Subject other = pair.other(end);
    return pair.stage() == Candidate.Stage.TOKENS
        || (pair.awaits(other)
            && !pair.isLastQuestion()
            && isAway.test(SignatureId.office(other.id)));
  }
}
