package nearjoin.join.signatures.owner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.join.signatures.coding.RefinementCode;
import nearjoin.join.signatures.messages.Answers;
import nearjoin.join.signatures.messages.Questions;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.join.signatures.verify.PairQuestions;
import nearjoin.net.transport.Route;

/** One round of questions to one office: for its crowded records, and for its candidates. */
final class QuestionRound {
  /** An office holds the answers of a round in memory, and may have a heap of 64 MB. */
  private static final long MOST_TOKENS = 400_000;

  private static final int MOST_CROWDED = 8192;

  /** A crowded record's token, as a rank of the known signature and of the finer one. */
  private static final int CROWDED_TOKEN_BYTES = 8;

  private static final int FIRST_READ = 16;

  /** The answers, with the longer signatures decoded. */
  record Outcome(Answers answers, List<SignatureList> finer) {}

  private final Plan plan;
  private final Source source;
  private final List<long[]> crowded = new ArrayList<>();
  private final List<SignatureList> known = new ArrayList<>();
  private final PairQuestions pairs;
  private final Questions questions;
  private final long mostCrowdedTokens;
  private long crowdedTokens;
  private boolean leftSome;

  /**
   * @param shareBytes the heap for this office's crowded records, as all offices are asked at once
   */
  QuestionRound(
      Plan plan,
      int cell,
      CellState state,
      Source source,
      long shareBytes,
      IntPredicate isAway,
      IntPredicate isLate) {
    this.plan = plan;
    this.source = source;
    mostCrowdedTokens = Math.clamp(shareBytes / CROWDED_TOKEN_BYTES, 1, MOST_TOKENS);
    state.steps.forEach(this::takeCrowded);
    pairs = state.verifier.questions(source.number, isAway, isLate, MOST_TOKENS - crowdedTokens);
    leftSome |= pairs.leftSome() || crowdedTokens + pairs.tokensHeld() >= MOST_TOKENS;
    List<long[]> places =
        crowded.stream().map(ids -> Arrays.stream(ids).map(SignatureId::place).toArray()).toList();
    questions =
        new Questions(
            cell,
            source.head,
            places.subList(0, places.size() - 1),
            places.getLast(),
            pairs.checks(),
            pairs.tokens());
  }

  boolean isEmpty() {
    return crowdedTokens + pairs.tokensHeld() == 0;
  }

  /** Whether there was more to ask than one round holds. */
  boolean leftSome() {
    return leftSome;
  }

  /** On a thread of its own. */
  Outcome ask(SignatureContext node, ComputePool cores) throws InterruptedException {
    Route route =
        crowdedTokens > pairs.tokensHeld() ? SignatureRoutes.CROWDS : SignatureRoutes.QUESTIONS;
    byte[] message = node.call(source.office, route, questions.encode());
    return cores.compute(
        () -> {
          Answers answers = Answers.decode(message, questions);
          return new Outcome(
              answers,
              IntStream.range(1, plan.steps()).mapToObj(step -> finer(step, answers)).toList());
        });
  }

  /** Signatures that have gone in the meantime are left out. */
  void accept(Outcome outcome, CellState state) {
    for (int step = 0; step < crowded.size(); step++) {
      Unasked unasked = state.steps.get(step).crowded;
      long[] ids = crowded.get(step);
      long[] someIds = state.steps.get(step).table.markAnswered(ids);
      int[] wanted = Arrays.stream(someIds).mapToInt(id -> Arrays.binarySearch(ids, id)).toArray();
      if (step == crowded.size() - 1) {
        Arrays.stream(wanted)
            .forEach(i -> state.clusters.name(ids[i], outcome.answers().names()[i]));
      } else if (wanted.length > 0) {
        SignatureList all = outcome.finer().get(step);
        SignatureList some = new SignatureList();
        Arrays.stream(wanted).forEach(i -> some.add(all, i));

        state.steps.get(step + 1).add(someIds, some, unasked.firstRun(source.number));
      }
      unasked.review(source.number);
    }
    leftSome |= outcome.answers().tokens().size() < questions.tokens().length;
    state.verifier.accept(pairs, outcome.answers());
  }

  private void takeCrowded(Step step) {
    long[] ids = step.crowded.some(source.number, MOST_CROWDED);
    SignatureList taken = new SignatureList();
    while (taken.count() < ids.length && crowdedTokens < mostCrowdedTokens) {
      // Their sizes are unknown until they are read, so each read is as long as all before it.
      int end = Math.min(ids.length, Math.max(FIRST_READ, 2 * taken.count()));
      SignatureList read = step.table.get(Arrays.copyOfRange(ids, taken.count(), end));
      for (int at = 0; at < read.count() && crowdedTokens < mostCrowdedTokens; at++) {
        crowdedTokens += read.size(at);
        taken.add(read, at);
      }
    }
    leftSome |= ids.length == MOST_CROWDED || taken.count() < ids.length;
    crowded.add(Arrays.copyOf(ids, taken.count()));
    known.add(taken);
  }

  private SignatureList finer(int step, Answers answers) {
    SignatureList before = known.get(step - 1);
    return before.count() == 0
        ? before
        : RefinementCode.decode(plan, step, before, answers.refined().get(step - 1));
  }
}
