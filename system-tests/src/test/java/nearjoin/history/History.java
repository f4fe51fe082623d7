package nearjoin.history;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * What clients sent and got back. No clock is used: before a client asks, it notes what had been
 * answered by then, and that is what its own answer must respect.
 */
public final class History {
  static final long NO_RUN = 0;

  record Acknowledgement(String office, long expected, long found) {}

  /** What was true for certain when a run was asked for. */
  record Request(
      Map<String, Long> acknowledged,
      Set<String> members,
      BigDecimal threshold,
      List<ModelRule> rules) {}

  /**
   * The records whose pairs and notes an answer lacks.
   *
   * @param surely those whose erasure was complete before the question
   * @param perhaps those whose erasure had been asked for before the answer
   */
  record Erased(Set<String> surely, Set<String> perhaps) {}

  record Read(String voter, long newestSeenBefore, Erased erased, long run, List<Pair> pairs) {}

  /** With the records that were erased before the read, and that it has all the same. */
  record InterimRead(String voter, long newestSeenBefore, long run, List<String> notErased) {}

  record Audit(String office, long acknowledged, Map<String, String> records) {}

  /**
   * Every edit sent to each office, and each repeat of a deletion that it logged. With one writer
   * an office, the nth has sequence number n.
   */
  final Map<String, List<Edit>> sent = new TreeMap<>();

  final List<Acknowledgement> acknowledgements = new ArrayList<>();
  final Map<Long, Request> requests = new TreeMap<>();
  final List<RunFacts> outcomes = new ArrayList<>();
  final List<Read> reads = new ArrayList<>();
  final List<Audit> audits = new ArrayList<>();
  final List<InterimRead> interimReads = new ArrayList<>();
  final VerdictRecord verdicts = new VerdictRecord();

  /** By run, the {@link #moment} just before it was asked for. */
  final Map<Long, Long> askedAt = new ConcurrentHashMap<>();

  /** By run, the records that may have been erased from it before its outcome was read. */
  final Map<Long, Set<String>> erasedFromOutcome = new HashMap<>();

  /** Each with the records that may have been erased from it before it was first read. */
  final Map<InterimReading, Set<String>> interims = new LinkedHashMap<>();

  /** By erased record, the files that still had its text. */
  final Map<String, List<String>> remains = new TreeMap<>();

  /** The checks that were judged, and those of them that were whole and had a partner. */
  long checks;

  long wholeChecks;

  private final Map<String, Long> acknowledged = new HashMap<>();
  private final Map<String, UnansweredDeletions> unanswered = new HashMap<>();
  private final Set<String> members = new TreeSet<>();
  private final Map<List<Pair>, List<Pair>> sortedResults = new HashMap<>();
  private BigDecimal threshold = new BigDecimal("0.8");
  private List<ModelRule> rules = List.of();
  private long newestSeen = NO_RUN;
  private long moments;
  private Erased erased = new Erased(Set.of(), Set.of());

  public History(List<String> offices) {
    offices.forEach(this::joined);
  }

  /** Members and settings may change only between runs, so that each run has one right answer. */
  public synchronized void joined(String office) {
    members.add(office);
    unanswered.putIfAbsent(office, new UnansweredDeletions());
    sent.putIfAbsent(office, new ArrayList<>());
  }

  public synchronized void retired(String office) {
    members.remove(office);
  }

  public synchronized void thresholdSet(String decimal) {
    threshold = new BigDecimal(decimal);
  }

  /** The first rules come before the first write. */
  public synchronized void rulesSet(List<ModelRule> others) {
    rules = List.copyOf(others);
  }

  public synchronized List<ModelRule> rules() {
    return rules;
  }

  /** Each different one that was read. */
  public synchronized List<InterimReading> interims() {
    return List.copyOf(interims.keySet());
  }

  public synchronized List<String> members() {
    return List.copyOf(members);
  }

  /** Returns the sequence number that the last of the edits must get. */
  synchronized long sending(String office, List<Edit> edits) {
    sent.get(office).addAll(edits);
    return sent.get(office).size();
  }

  /** One try of a write has failed, and may have been saved or may yet be. */
  synchronized void unanswered(String office, List<Edit> batch) {
    if (batch.getFirst().deletes()) {
      unanswered.get(office).add(batch);
    }
  }

  /**
   * The office may be ahead only by unanswered tries of deletions, which must change no record.
   * Those of this write repeat it, and those of earlier writes came late, just before it.
   */
  synchronized void acknowledged(String office, long expected, long found) {
    long explained = expected;
    if (found > expected) {
      List<Edit> log = sent.get(office);
      int start = (int) lastAcknowledged(office);
      List<Edit> write = List.copyOf(log.subList(start, log.size()));
      Set<String> live = live(office).keySet();
      Predicate<List<Edit>> changesNothing =
          batch -> batch.equals(write) || batch.stream().map(Edit::id).noneMatch(live::contains);
      for (List<Edit> repeat : unanswered.get(office).take(found - expected, changesNothing)) {
        log.addAll(repeat.equals(write) ? log.size() : start, repeat);
        explained += repeat.size();
      }
    }
    acknowledgements.add(new Acknowledgement(office, explained, found));
    acknowledged.put(office, explained);
  }

  public synchronized long lastAcknowledged(String office) {
    return acknowledged.getOrDefault(office, 0L);
  }

  /** Greater with each call, so it tells which of two clients' steps came first. */
  synchronized long moment() {
    return ++moments;
  }

  synchronized Request asking() {
    return new Request(Map.copyOf(acknowledged), Set.copyOf(members), threshold, rules);
  }

  synchronized void started(long run, Request request) {
    requests.put(run, request);
  }

  synchronized void finished(RunFacts outcome) {
    outcomes.add(outcome);
    erasedFromOutcome.put(outcome.run(), erased.perhaps());
    if (outcome.complete()) {
      newestSeen = Math.max(newestSeen, outcome.run());
    }
  }

  synchronized long newestSeen() {
    return newestSeen;
  }

  synchronized void erasing(String record) {
    erased = new Erased(erased.surely(), with(erased.perhaps(), record));
  }

  synchronized void erased(String record) {
    erased = new Erased(with(erased.surely(), record), erased.perhaps());
  }

  synchronized Erased erased() {
    return erased;
  }

  /** For an answer that has just come, to a question asked when {@code before} held. */
  synchronized Erased erasedSince(Erased before) {
    return new Erased(before.surely(), erased.perhaps());
  }

  synchronized void searched(String record, List<String> filesWithItsText) {
    remains.put(record, filesWithItsText);
  }

  synchronized List<RunFacts> completeRuns() {
    return outcomes.stream().filter(RunFacts::complete).toList();
  }

  synchronized Optional<Read> lastRead() {
    return reads.isEmpty() ? Optional.empty() : Optional.of(reads.getLast());
  }

  /** As of the last acknowledged write. */
  synchronized Map<String, Edit> live(String office) {
    return live(office, acknowledged.getOrDefault(office, 0L));
  }

  synchronized boolean isAcknowledged(String office, Edit edit) {
    int place = sent.get(office).lastIndexOf(edit);
    return place >= 0 && place < acknowledged.getOrDefault(office, 0L);
  }

  synchronized void read(String voter, long newestSeenBefore, Service.Reading reading) {
    read(voter, newestSeenBefore, erased, reading);
  }

  synchronized void read(
      String voter, long newestSeenBefore, Erased before, Service.Reading reading) {
    List<Pair> sorted =
        sortedResults.computeIfAbsent(
            reading.pairs(), pairs -> pairs.stream().sorted(Pair.ORDER).toList());
    reads.add(new Read(voter, newestSeenBefore, erasedSince(before), reading.run(), sorted));
    newestSeen = Math.max(newestSeen, reading.run());
  }

  synchronized void read(
      String voter, long newestSeenBefore, Erased before, InterimReading interim) {
    List<String> notErased =
        before.surely().stream()
            .filter(record -> interim.pairs().stream().anyMatch(it -> it.hasAnyOf(Set.of(record))))
            .toList();
    interimReads.add(new InterimRead(voter, newestSeenBefore, interim.run(), notErased));
    interims.putIfAbsent(interim, erased.perhaps());
  }

  Map<String, Edit> live(String office, long sequence) {
    Map<String, Edit> live = new HashMap<>();
    for (Edit edit : sent.get(office).subList(0, (int) sequence)) {
      live.compute(edit.id(), (_, _) -> edit.deletes() ? null : edit);
    }
    return live;
  }

  synchronized void audited(String office, Map<String, String> records) {
    audits.add(new Audit(office, acknowledged.getOrDefault(office, 0L), records));
  }

  /** How much of each kind there is to check. */
  public synchronized Map<String, Long> counts() {
    return Map.of(
        "writes",
        (long) acknowledgements.size(),
        "complete runs",
        outcomes.stream().filter(RunFacts::complete).count(),
        "reads",
        (long) reads.size(),
        "checks",
        checks,
        "whole checks",
        wholeChecks,
        "verdicts",
        (long) verdicts.acknowledged.size(),
        "erasures",
        (long) remains.size());
  }

  private static Set<String> with(Set<String> records, String record) {
    Set<String> more = new HashSet<>(records);
    more.add(record);
    return more;
  }

  @Override
  public synchronized String toString() {
    return "%,d edits in %,d acknowledged writes; %d complete and %d failed runs; %,d full reads of up to %,d pairs; %,d reads of %d interim results; %,d verdicts and %,d reads of them; %d erasures; %,d checks"
        .formatted(
            acknowledged.values().stream().mapToLong(Long::longValue).sum(),
            acknowledgements.size(),
            outcomes.stream().filter(RunFacts::complete).count(),
            outcomes.stream().filter(outcome -> !outcome.complete()).count(),
            reads.size(),
            reads.stream().mapToInt(read -> read.pairs().size()).max().orElse(0),
            interimReads.size(),
            interims.size(),
            verdicts.acknowledged.size(),
            verdicts.reads.size(),
            erased.surely().size(),
            checks);
  }
}
