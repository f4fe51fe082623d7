package nearjoin.join.signatures.office;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.join.signatures.coding.RefinementCode;
import nearjoin.join.signatures.messages.Answers;
import nearjoin.join.signatures.messages.Check;
import nearjoin.join.signatures.messages.CheckAnswer;
import nearjoin.join.signatures.messages.Questions;
import nearjoin.join.signatures.plan.MovedWords;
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
  private final OrderHistory orders;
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

    void offer(long place, TokenSet tokens, Signer signer) {
      int at = Arrays.binarySearch(wanted, place);
      if (at >= 0) {
        SignatureList both = new SignatureList();
        signer.sign(tokens, step - 1, both);
        signer.sign(tokens, step, both);
        keep(at, both);
      }
    }

    private synchronized void keep(int at, SignatureList both) {
      readAs[at] = known.count();
      known.add(both, 0);
      finer.add(both, 1);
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

  private interface Action {
    void take(long place, TokenSet tokens, Signer signer);
  }

  Answering(Plan plan, OrderHistory orders, Questions asked, Function<long[], long[]> namesAt) {
    if (asked.refine().size() != plan.steps() - 1) {
      throw ByteReader.malformed("questions about " + asked.refine().size() + " steps");
    }
    this.plan = plan;
    this.asked = asked;
    this.orders = orders;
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
      read(
          versions,
          Arrays.copyOfRange(whole, from, to),
          (place, tokens, _) -> takeWhole(place, tokens));
    }
    return new Answers(
        refinements.stream().map(Refinement::encode).toList(),
        Arrays.stream(asked.namedPlaces()).map(this::nameAt).toArray(),
        List.of(checks),
        wholeSets.list());
  }

  /** A record that was signed again may be asked about at several places. */
  private void read(VersionReader versions, long[] some, Action action) {
    Map<Long, List<Long>> placesByName =
        Arrays.stream(some).boxed().collect(Collectors.groupingBy(this::nameAt));
    long[] sorted = placesByName.keySet().stream().mapToLong(Long::longValue).sorted().toArray();
    versions.readSideBySide(
        sorted,
        _ -> true,
        () -> {
          Tokeniser tokeniser = new Tokeniser(plan.settings());
          Map<Long, Signer> signerByOrder = new HashMap<>();
          return (version, at) -> {
            TokenSet tokens = tokeniser.tokenise(version.fields());
            for (long place : Objects.requireNonNull(placesByName.get(sorted[at]))) {
              action.take(place, tokens, signerOf(place, signerByOrder));
            }
          };
        });
  }

  private void answerFor(long place, TokenSet tokens, Signer signer) {
    refinements.forEach(refinement -> refinement.offer(place, tokens, signer));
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

  private Signer signerOf(long place, Map<Long, Signer> signerByOrder) {
    MovedWords order = orders.ofPlace(asked.cell(), place);
    return signerByOrder.computeIfAbsent(order.digest(), _ -> plan.signer(order));
  }

  private long nameAt(long place) {
    return names[Arrays.binarySearch(places, place)];
  }
}
