package nearjoin.join.signatures.office;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.join.signatures.coding.RefinementCode;
import nearjoin.join.signatures.messages.Answers;
import nearjoin.join.signatures.messages.Questions;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.Signer;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.join.signatures.verify.SortedTokens;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;

/** Answers one round of an owner's questions. */
final class Answering {
  private final Plan plan;
  private final Questions asked;
  private final long[] places;
  private final long[] names;
  private final TokenSet[] tokens;

  Answering(Plan plan, Questions asked, Function<long[], long[]> namesAt, VersionReader versions) {
    this.plan = plan;
    this.asked = asked;
    places = asked.places();
    names = namesAt.apply(places);
    long[] sorted = Arrays.stream(names).sorted().toArray();
    List<Version> read = versions.read(sorted);
    Tokeniser tokeniser = new Tokeniser(plan.settings());
    tokens = new TokenSet[places.length];
    Arrays.setAll(
        tokens, i -> tokeniser.tokenise(read.get(Arrays.binarySearch(sorted, names[i])).fields()));
  }

  Answers answers() {
    if (asked.refine().size() != plan.steps() - 1) {
      throw ByteReader.malformed("questions about " + asked.refine().size() + " steps");
    }
    Signer signer = plan.signer();
    return new Answers(
        IntStream.range(1, plan.steps()).mapToObj(this::refined).toList(),
        Arrays.stream(asked.namedPlaces()).map(this::nameAt).toArray(),
        asked.checks().stream()
            .map(it -> SortedTokens.kept(tokensAt(it.place()), it, signer).answer(it.wanted()))
            .toList(),
        Arrays.stream(asked.tokens())
            .mapToObj(it -> new Answers.Tokens(nameAt(it), tokensAt(it).tokens()))
            .toList());
  }

  private byte[] refined(int step) {
    long[] wanted = asked.refine().get(step - 1);
    if (wanted.length == 0) {
      return new byte[0];
    }
    Signer signer = plan.signer();
    SignatureList known = new SignatureList();
    SignatureList finer = new SignatureList();
    for (long place : wanted) {
      signer.sign(tokensAt(place), step - 1, known);
      signer.sign(tokensAt(place), step, finer);
    }
    return RefinementCode.encode(plan, step, known, finer);
  }

  private long nameAt(long place) {
    return names[Arrays.binarySearch(places, place)];
  }

  private TokenSet tokensAt(long place) {
    return tokens[Arrays.binarySearch(places, place)];
  }
}
