package nearjoin.join.signatures.verify;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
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

  /** The heap that an undecided pair takes, apart from whole token sets. */
  private static final int PAIR_BYTES = 400;

  /** A word of usual length, as it is decoded and as it is kept. */
  private static final int ARRIVING_TOKEN_BYTES = 100;

  /** A part that is set aside takes at most about this share of the room when it comes back. */
  private static final int PARTS_OF_THE_ROOM = 4;

  private static final int MOST_PART_BYTES = 64 << 20;

  /**
   * Pairs that wait for one office, with all that has been answered about them.
   *
   * @param run the first to which one of them matters
   * @param encoded for {@link #read}
   */
  public record Part(int office, long run, int pairs, byte[] encoded) {}

  private final Threshold threshold;
  private final PairFilter filter;
  private final Consumer<Match> matches;
  private final NavigableMap<Long, Subject> subjects = new TreeMap<>();
  private final NavigableMap<Long, Integer> pairsByRun = new TreeMap<>();
  private int pairs;
  private long tokenBytes;
  private long roomBytes = Long.MAX_VALUE;
  private long wholeTokensPerRound = Long.MAX_VALUE;

  public PairVerifier(Threshold threshold, Consumer<Match> matches) {
    this.threshold = threshold;
    this.matches = matches;
    filter = new PairFilter(threshold);
  }

  /**
   * So much heap is for the pairs, as much again for whole token sets, and as much for the sets
   * that are on their way from all of these offices at once.
   */
  public void setRoom(long bytes, int offices) {
    roomBytes = bytes;
    wholeTokensPerRound = bytes / ARRIVING_TOKEN_BYTES / Math.max(1, offices);
  }

  public long heapBytes() {
    return (long) PAIR_BYTES * pairs + tokenBytes;
  }

  /** How many pairs fit its room. */
  public int mostPairs() {
    return Math.clamp(roomBytes / PAIR_BYTES, 1, Integer.MAX_VALUE);
  }

  public boolean hasRoom() {
    return pairs < mostPairs() && !isFullOfTokens();
  }

  /** It then asks only about the partners of the token sets that it holds. */
  public boolean isFullOfTokens() {
    return tokenBytes > roomBytes;
  }

  /** Whether an office that is not away has anything to add to any pair. */
  public boolean canMove(IntPredicate isAway) {
    return subjects.values().stream()
        .anyMatch(end -> end.candidates.stream().anyMatch(pair -> pair.canMove(isAway)));
  }

  /**
   * Gives up the pairs that wait only for offices that are away. Returns whether there were any.
   */
  public boolean setAside(IntPredicate isAway, Consumer<Part> parts) {
    Map<Integer, List<Candidate>> byOffice =
        all().stream()
            .filter(pair -> !pair.canMove(isAway))
            .collect(Collectors.groupingBy(Candidate::awaitedOffice));
    byOffice.forEach((office, waiting) -> setAside(office, waiting, parts));
    return !byOffice.isEmpty();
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

  /**
   * For ends that may be signed under two orders. A moved word would then look like a difference,
   * and both ends would drop it from the overlap.
   */
  public void addBySizes(long idA, long idB, int sizeA, int sizeB, long run) {
    Candidate pair = Candidate.withoutDrops(subject(idA, sizeA), subject(idB, sizeB), run, filter);
    link(pair);
    advance(pair);
  }

  /** Stops once the office would have to hold about so many tokens. */
  public PairQuestions questions(
      int office, IntPredicate isAway, IntPredicate isLate, long mostTokens) {
    PairQuestions questions = new PairQuestions(wholeTokensPerRound);
    // A record must not wait for the turn of one that is passed over.
    boolean takesTurns =
        !isFullOfTokens() && ofOffice(office).stream().skip(MANY_SUBJECTS).findAny().isPresent();
    for (Subject subject : ofOffice(office)) {
      if (questions.tokensHeld() >= mostTokens) {
        break;
      }
      if (!isFullOfTokens()
          || subject.candidates.stream().anyMatch(pair -> pair.other(subject).tokens != null)) {
        questions.add(subject, isAway, isLate, mostTokens, takesTurns);
      }
    }
    return questions;
  }

  public boolean awaits(int office) {
    return ofOffice(office).stream()
        .anyMatch(it -> it.candidates.stream().anyMatch(pair -> pair.awaits(it)));
  }

  public void accept(PairQuestions asked, Answers answers) {
    for (Subject subject : asked.accept(answers)) {
      if (!subject.candidates.isEmpty()) {
        countTokens(subject);
        List.copyOf(subject.candidates).forEach(this::advance);
      }
    }
  }

  /** Drops the pairs that have such an end, or that the base run has decided. */
  public void drop(LongPredicate gone, long baseRun) {
    all().stream()
        .filter(
            pair -> pair.run <= baseRun || gone.test(pair.end(0).id) || gone.test(pair.end(1).id))
        .forEach(this::unlink);
  }

  public void write(ByteWriter out) {
    encode(subjects.values(), all(), out);
  }

  /** Adds the pairs to those that it has. */
  public void read(ByteReader in) {
    for (Subject saved : in.list(() -> Subject.read(in))) {
      // One that is here already takes no tokens, since answers about it may be on their way.
      Subject subject = subjects.computeIfAbsent(saved.id, _ -> saved);
      subject.name = Math.max(subject.name, saved.name);
      countTokens(subject);
    }
    List<Candidate> read = in.list(() -> Candidate.read(in, id -> subject(id, 0), filter));
    read.forEach(this::link);
    read.forEach(this::advance);
  }

  private void setAside(int office, List<Candidate> waiting, Consumer<Part> parts) {
    for (int from = 0, to = 0; from < waiting.size(); from = to) {
      Set<Subject> ends = new LinkedHashSet<>();
      long bytes = 0;
      do {
        Candidate pair = waiting.get(to++);
        bytes += PAIR_BYTES;
        for (Subject end : List.of(pair.end(0), pair.end(1))) {
          bytes += ends.add(end) ? end.tokenBytes : 0;
        }
      } while (to < waiting.size()
          && bytes < Math.min(roomBytes / PARTS_OF_THE_ROOM, MOST_PART_BYTES));

      List<Candidate> some = waiting.subList(from, to);
      long run = some.stream().mapToLong(pair -> pair.run).min().orElseThrow();
      parts.accept(
          new Part(office, run, some.size(), encode(ends, some, new ByteWriter()).toBytes()));
      some.forEach(this::unlink);
    }
  }

  private static ByteWriter encode(
      Collection<Subject> ends, List<Candidate> pairs, ByteWriter out) {
    return out.list(ends, end -> end.write(out)).list(pairs, pair -> pair.write(out));
  }

  private void countTokens(Subject subject) {
    if (subject.tokens != null && subject.tokenBytes == 0) {
      subject.tokenBytes = subject.tokens.heapBytes();
      tokenBytes += subject.tokenBytes;
    }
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
        tokenBytes -= end.tokenBytes;
      }
    }
    pairsByRun.compute(pair.run, (_, count) -> count == null || count == 1 ? null : count - 1);
    pairs--;
  }
}
