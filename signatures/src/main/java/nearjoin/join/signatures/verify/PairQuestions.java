package nearjoin.join.signatures.verify;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import nearjoin.join.signatures.messages.Answers;
import nearjoin.join.signatures.messages.Check;
import nearjoin.join.signatures.signature.SignatureId;

/** What verification asks one office in one round, and whom the answers are for. */
public final class PairQuestions {
  /**
   * An office drops a record once it is checked. What it keeps weighs as much as so many tokens,
   * and an eighth of the record's own.
   */
  private static final int CHECK_TOKENS = 12;

  private final List<Check> checks = new ArrayList<>();
  private final List<SharedCheck> forChecks = new ArrayList<>();
  private final List<Subject> forTokens = new ArrayList<>();
  private long tokensHeld;
  private long wholeTokensLeft;
  private boolean leftSome;

  /** It asks for one whole set, however large. */
  PairQuestions(long mostWholeTokens) {
    wholeTokensLeft = mostWholeTokens;
  }

  /** Whether whole sets are wanted that this round has no room for. */
  public boolean leftSome() {
    return leftSome;
  }

  public List<Check> checks() {
    return checks;
  }

  public long[] tokens() {
    return forTokens.stream().mapToLong(subject -> SignatureId.place(subject.id)).toArray();
  }

  /** What this takes of the office's heap, in tokens. */
  public long tokensHeld() {
    return tokensHeld;
  }

  /**
   * Adds what the subject's pairs wait for.
   *
   * @param isLate also of an office that is only silent, for which no other office's pairs may wait
   * @param takesTurns see {@link SharedCheck#inTurn}
   */
  void add(
      Subject subject,
      IntPredicate isAway,
      IntPredicate isLate,
      long mostTokens,
      boolean takesTurns) {
    if (subject.candidates.stream().anyMatch(it -> it.wantsTokensOf(subject, isAway))) {
      if (forTokens.isEmpty() || subject.size <= wholeTokensLeft) {
        forTokens.add(subject);
        tokensHeld += subject.size;
        wholeTokensLeft -= subject.size;
      } else {
        leftSome = true;
      }
      return;
    }
    boolean lacksName = subject.name == Subject.NO_NAME;
    for (SharedCheck shared : SharedCheck.allOf(subject)) {
      Check.Wanted wanted = takesTurns ? shared.inTurn(isLate) : shared.wanted();
      if (wanted != null && tokensHeld < mostTokens) {
        // A match always passes through a digest, and many false candidates never do.
        Check check = shared.check(wanted, lacksName && !(wanted instanceof Check.Sums));
        checks.add(check);
        forChecks.add(shared);
        lacksName &= !check.wantsName();
        tokensHeld += Math.min(subject.size, CHECK_TOKENS + subject.size / 8);
      }
    }
  }

  /** Takes note of the answers, and returns whom they were about. */
  List<Subject> accept(Answers answers) {
    int name = answers.names().length - (int) checks.stream().filter(Check::wantsName).count();
    for (int i = 0; i < checks.size(); i++) {
      forChecks.get(i).accept(checks.get(i).wanted(), answers.checks().get(i));
      if (checks.get(i).wantsName()) {
        forChecks.get(i).subject.name = answers.names()[name++];
      }
    }
    for (int i = 0; i < answers.tokens().size(); i++) {
      forTokens.get(i).name = answers.tokens().get(i).name();
      forTokens.get(i).tokens = SortedTokens.of(answers.tokens().get(i).tokens());
    }
    return Stream.concat(forChecks.stream().map(shared -> shared.subject), forTokens.stream())
        .distinct()
        .toList();
  }
}
