package nearjoin.join.signatures.verify;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import nearjoin.join.signatures.messages.Answers;
import nearjoin.join.signatures.messages.Questions;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.Signer;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.records.tokens.TokenSet;

/** Answers a verifier through the real messages, and counts their bytes. A name is place + 1. */
public final class Homes {
  private final Signer signer;
  private final LongFunction<TokenSet> tokensById;
  private long bytes;
  private int tokenSets;

  public Homes(Plan plan, LongFunction<TokenSet> tokensById) {
    signer = plan.signer();
    this.tokensById = tokensById;
  }

  public void ask(PairVerifier verifier, int office, IntPredicate isAway) {
    send(verifier, office, isAway).run();
  }

  /** Returns the arrival of the answers. */
  Runnable send(PairVerifier verifier, int office, IntPredicate isAway) {
    PairQuestions pairs = verifier.questions(office, isAway, isAway, 400_000);
    if (pairs.tokensHeld() == 0) {
      return () -> {};
    }
    Questions asked = questions(pairs);
    byte[] question = asked.encode();
    byte[] answer = answer(office, question);
    bytes += question.length + answer.length;
    tokenSets += asked.tokens().length;
    return () -> verifier.accept(pairs, Answers.decode(answer, asked));
  }

  static Questions questions(PairQuestions pairs) {
    return new Questions(0, 0, List.of(), new long[0], pairs.checks(), pairs.tokens());
  }

  byte[] answer(int office, byte[] question) {
    Questions asked = Questions.decode(question);
    LongFunction<TokenSet> at = place -> tokensById.apply(SignatureId.of(office, place));
    return new Answers(
            List.of(),
            Arrays.stream(asked.namedPlaces()).map(place -> place + 1).toArray(),
            asked.checks().stream()
                .map(it -> SortedTokens.kept(at.apply(it.place()), it, signer).answer(it.wanted()))
                .toList(),
            Arrays.stream(asked.tokens())
                .mapToObj(place -> new Answers.Tokens(place + 1, at.apply(place).tokens()))
                .toList())
        .encode(asked);
  }

  public long bytes() {
    return bytes;
  }

  int tokenSets() {
    return tokenSets;
  }
}
