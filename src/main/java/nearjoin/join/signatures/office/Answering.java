package nearjoin.join.signatures.office;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.join.signatures.coding.RefinementCode;
import nearjoin.join.signatures.messages.Answers;
import nearjoin.join.signatures.messages.Check;
import nearjoin.join.signatures.messages.CheckAnswer;
import nearjoin.join.signatures.messages.Questions;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.Signer;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.join.signatures.verify.SortedTokens;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.results.NumberColumn;

/** Answers one round of an owner's questions, record by record, and keeps only the answers. */
final class Answering {
  private static final int FIRST_WHOLE_SETS = 16;

  private final Plan plan;
  private final Questions asked;
  private final Signer signer;
  private final long[] places;
  private final long[] names;
  private final List<Refinement> refinements = new ArrayList<>();
  private final CheckAnswer[] checks;
  private final FittingPrefix<Answers.Tokens> wholeSets =
      new FittingPrefix<>(Answers.MOST_TEXT_BYTES);

  /** The signatures of one step and of the step before, in the order of reading. */
  private final class Refinement {
    private final int step;
    private final long[] wanted;
    private final int[] readAs;
    private final SignatureList known = new SignatureList();
    private final SignatureList finer = new SignatureList();

    Refinement(int step) {
      this.step = step;
      wanted = asked.refine().get(step - 1);
      readAs = new int[wanted.length];
    }

    void offer(long place, TokenSet tokens) {
      int at = Arrays.binarySearch(wanted, place);
      if (at >= 0) {
        readAs[at] = known.count();
        signer.sign(tokens, step - 1, known);
        signer.sign(tokens, step, finer);
      }
    }

    byte[] encode() {
      return wanted.length == 0
          ? new byte[0]
          : RefinementCode.encode(plan, step, asAsked(known), asAsked(finer));
    }

    private SignatureList asAsked(SignatureList read) {
      SignatureList ordered = new SignatureList();
      Arrays.stream(readAs).forEach(at -> ordered.add(read, at));
      return ordered;
    }
  }

  Answering(Plan plan, Questions asked, Function<long[], long[]> namesAt) {
    if (asked.refine().size() != plan.steps() - 1) {
      throw ByteReader.malformed("questions about " + asked.refine().size() + " steps");
    }
    this.plan = plan;
    this.asked = asked;
    signer = plan.signer();
    places = asked.places();
    names = namesAt.apply(places);
    checks = new CheckAnswer[asked.checks().size()];
    IntStream.range(1, plan.steps()).forEach(step -> refinements.add(new Refinement(step)));
  }

  Answers answers(VersionReader versions) {
    read(versions, asked.placesButForTokens(), this::answerFor);
    long[] whole = asked.tokens();
    // Few of them may fit, and the owner then asks for the others again.
    for (int from = 0, to; from < whole.length && wholeSets.mayTake(from); from = to) {
      to = Math.min(whole.length, Math.max(FIRST_WHOLE_SETS, 2 * from));
      read(versions, Arrays.copyOfRange(whole, from, to), this::takeWhole);
    }
    return new Answers(
        refinements.stream().map(Refinement::encode).toList(),
        Arrays.stream(asked.namedPlaces()).map(this::nameAt).toArray(),
        List.of(checks),
        wholeSets.list());
  }

  private void read(VersionReader versions, long[] some, BiConsumer<Long, TokenSet> action) {
    long[] sorted = Arrays.stream(some).map(this::nameAt).sorted().toArray();
    long[] placeAt = new long[some.length];
    for (long place : some) {
      placeAt[Arrays.binarySearch(sorted, nameAt(place))] = place;
    }
    Tokeniser tokeniser = new Tokeniser(plan.settings());
    versions.read(
        sorted,
        _ -> true,
        (version, at) -> action.accept(placeAt[at], tokeniser.tokenise(version.fields())));
  }

  private void answerFor(long place, TokenSet tokens) {
    refinements.forEach(refinement -> refinement.offer(place, tokens));
    List<Check> all = asked.checks();
    for (int at = NumberColumn.firstAtLeast(place, all.size(), i -> all.get(i).place());
        at < all.size() && all.get(at).place() == place;
        at++) {
      checks[at] = SortedTokens.kept(tokens, all.get(at), signer).answer(all.get(at).wanted());
    }
  }

  private void takeWhole(long place, TokenSet tokens) {
    wholeSets.add(
        Arrays.binarySearch(asked.tokens(), place),
        new Answers.Tokens(nameAt(place), tokens.tokens()),
        Answers.weightOf(tokens));
  }

  private long nameAt(long place) {
    return names[Arrays.binarySearch(places, place)];
  }
}
