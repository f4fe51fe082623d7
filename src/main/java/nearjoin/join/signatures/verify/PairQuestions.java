package nearjoin.join.signatures.verify;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import nearjoin.join.signatures.messages.Questions;
import nearjoin.join.signatures.signature.SignatureId;

/** What verification asks one office in one round, and whom the answers are for. */
public final class PairQuestions {
  final List<Subject> forSums = new ArrayList<>();
  final List<Subject> forRemainders = new ArrayList<>();
  final List<Candidate> remainderPairs = new ArrayList<>();
  final List<Subject> forTokens = new ArrayList<>();
  private final List<Questions.Sums> sums = new ArrayList<>();
  private long tokensRead;

  public List<Questions.Sums> sums() {
    return sums;
  }

  public List<Questions.Remainder> remainders() {
    return IntStream.range(0, forRemainders.size())
        .mapToObj(
            i ->
                new Questions.Remainder(
                    placeOf(forRemainders.get(i)), remainderPairs.get(i).locator()))
        .toList();
  }

  public long[] tokens() {
    return forTokens.stream().mapToLong(PairQuestions::placeOf).toArray();
  }

  /** The tokens in the records that the office must read for this. */
  public long tokensRead() {
    return tokensRead;
  }

  /**
   * Adds what the subject's pairs wait for. If a partner's home is away, that is the whole token
   * set: the pair can then be decided whenever that home is back, whoever else is up.
   */
  void add(Subject subject, IntPredicate isAway) {
    List<Candidate> waiting = subject.candidates.stream().filter(it -> it.awaits(subject)).toList();
    if (subject.tokens == null
        && subject.candidates.stream().anyMatch(it -> needsTokens(it, subject, isAway))) {
      forTokens.add(subject);
    } else if (waiting.isEmpty()) {
      return;
    } else {
      int wanted = 0;
      for (Candidate pair : waiting) {
        if (pair.stage() == Candidate.Stage.SUMS) {
          wanted = Math.max(wanted, pair.wantedSums());
        } else {
          forRemainders.add(subject);
          remainderPairs.add(pair);
        }
      }
      if (wanted > 0) {
        forSums.add(subject);
        sums.add(new Questions.Sums(placeOf(subject), subject.sums.length, wanted));
      }
    }
    tokensRead += subject.size;
  }

  private static boolean needsTokens(Candidate pair, Subject end, IntPredicate isAway) {
    Subject other = pair.other(end);
    return pair.stage() == Candidate.Stage.TOKENS
        || (pair.stage() == Candidate.Stage.SUMS
            && pair.awaits(other)
            && isAway.test(SignatureId.office(other.id)));
  }

  private static long placeOf(Subject subject) {
    return SignatureId.place(subject.id);
  }
}
