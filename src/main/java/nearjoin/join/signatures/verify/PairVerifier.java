package nearjoin.join.signatures.verify;

import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.messages.Answers;
import nearjoin.join.signatures.signature.PairFilter;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.tokens.Threshold;

/** An owner's undecided candidates. It does no I/O: it gives questions, and takes their answers. */
public final class PairVerifier {
  /** With fewer of an office's records in doubt, a further message costs more than it saves. */
  private static final int MANY_SUBJECTS = 100;

  private final Threshold threshold;
  private final PairFilter filter;
  private final Consumer<Match> matches;
  private final NavigableMap<Long, Subject> subjects = new TreeMap<>();
  private final NavigableMap<Long, Integer> pairsByRun = new TreeMap<>();
  private int pairs;

  public PairVerifier(Threshold threshold, Consumer<Match> matches) {
    this.threshold = threshold;
    this.matches = matches;
    filter = new PairFilter(threshold);
  }

  public int undecided() {
    return pairs;
  }

  /** The first run to which an undecided pair matters. */
  public long firstUndecidedRun() {
    return pairsByRun.isEmpty() ? Long.MAX_VALUE : pairsByRun.firstKey();
  }

  /** {@code two} has the ends' signatures of one step: the later, the fewer bytes it takes. */
  public void add(long idA, long idB, SignatureList two, int step, long run) {
    Candidate pair =
        Candidate.of(subject(idA, two.size(0)), subject(idB, two.size(1)), two, step, run, filter);
    link(pair);
    advance(pair);
  }

  /** Stops once the office would have to read about so many tokens. */
  public PairQuestions questions(
      int office, IntPredicate isAway, IntPredicate isLate, long mostTokens) {
    PairQuestions questions = new PairQuestions();
    boolean takesTurns = ofOffice(office).stream().skip(MANY_SUBJECTS).findAny().isPresent();
    for (Subject subject : ofOffice(office)) {
      if (questions.tokensRead() >= mostTokens) {
        break;
      }
      questions.add(subject, isAway, isLate, mostTokens, takesTurns);
    }
    return questions;
  }

  public boolean awaits(int office) {
    return ofOffice(office).stream()
        .anyMatch(it -> it.candidates.stream().anyMatch(pair -> pair.awaits(it)));
  }

  public void accept(PairQuestions asked, Answers answers) {
    asked
        .accept(answers)
        .forEach(subject -> List.copyOf(subject.candidates).forEach(this::advance));
  }

  /** Drops the pairs that have such an end, or that the base run has decided. */
  public void drop(LongPredicate gone, long baseRun) {
    all().stream()
        .filter(
            pair -> pair.run <= baseRun || gone.test(pair.end(0).id) || gone.test(pair.end(1).id))
        .forEach(this::unlink);
  }

  public void write(ByteWriter out) {
    out.list(subjects.values(), subject -> subject.write(out)).list(all(), pair -> pair.write(out));
  }

  public void read(ByteReader in) {
    in.list(() -> Subject.read(in)).forEach(subject -> subjects.put(subject.id, subject));
    in.list(() -> Candidate.read(in, id -> subject(id, 0), filter)).forEach(this::link);
  }

  private Collection<Subject> ofOffice(int office) {
    return subjects.subMap(SignatureId.of(office, 0), SignatureId.of(office + 1, 0)).values();
  }

  private List<Candidate> all() {
    return subjects.values().stream()
        .flatMap(end -> end.candidates.stream().filter(pair -> pair.end(0).id == end.id))
        .toList();
  }

  private Subject subject(long id, int size) {
    return subjects.computeIfAbsent(id, _ -> new Subject(id, size));
  }

  private void advance(Candidate pair) {
    pair.advance();
    if (pair.stage() == Candidate.Stage.DECIDED) {
      unlink(pair);
      Subject a = pair.end(0);
      Subject b = pair.end(1);
      int union = a.size + b.size - pair.overlap();
      if (threshold.isMetBy(pair.overlap(), union)) {
        matches.accept(new Match(a.id, a.name, b.id, b.name, pair.overlap(), union, pair.run));
      }
    }
  }

  private void link(Candidate pair) {
    for (Subject end : List.of(pair.end(0), pair.end(1))) {
      end.candidates.add(pair);
    }
    pairsByRun.merge(pair.run, 1, Integer::sum);
    pairs++;
  }

  private void unlink(Candidate pair) {
    for (Subject end : List.of(pair.end(0), pair.end(1))) {
      end.candidates.remove(pair);
      if (end.candidates.isEmpty()) {
        subjects.remove(end.id);
      }
    }
    pairsByRun.compute(pair.run, (_, count) -> count == null || count == 1 ? null : count - 1);
    pairs--;
  }
}
