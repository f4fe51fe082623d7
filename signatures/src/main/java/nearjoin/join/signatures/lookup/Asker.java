package nearjoin.join.signatures.lookup;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.LongStream;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.AnswerSpool;
import nearjoin.join.CheckResult;
import nearjoin.join.RecordChecks;
import nearjoin.join.RuleColumns;
import nearjoin.join.signatures.leader.LoggedRule;
import nearjoin.join.signatures.lookup.index.Query;
import nearjoin.join.signatures.office.SignedRecords;
import nearjoin.join.signatures.runtime.Nonce;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.records.store.Snapshots;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.Rule;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;

/** The asking office's side of a check. Safe for many threads. */
final class Asker implements RecordChecks {
  /** Of one call, so that a long one leaves the hubs time for other clerks. */
  private static final int RECORDS_AT_ONCE = 16;

  /** The most partners that a cell sends, with the longest ids, as bytes and as objects. */
  private static final long SEARCH_BYTES = 2 << 20;

  private static final int HEAP_PER_SEARCHES = 4;

  private record Search(CellName cell, long order) {}

  private final SignatureContext node;
  private final Snapshots store;

  /** Bounds the searches of all calls together. Each is for one record under one rule. */
  private final Semaphore searches;

  private final RecordChecks.Context cluster;
  private final List<SlotFiles> slots;
  private final BriefCalls calls;
  private final ComputePool cores;
  private final KnownBasis bases;
  private final OpenDrafts drafts;
  private final List<RecentRecords> recent;

  /** The offices that a cell last had whole, if it lacked any, so that it need not list them. */
  private final Map<Search, Set<String>> lastListed = new ConcurrentHashMap<>();

  Asker(
      SignatureContext node,
      RecordChecks.Context cluster,
      List<SlotFiles> slots,
      BriefCalls calls,
      ComputePool cores,
      KnownBasis bases,
      OpenDrafts drafts) {
    this.node = node;
    this.cluster = cluster;
    this.slots = slots;
    this.calls = calls;
    this.cores = cores;
    this.bases = bases;
    this.drafts = drafts;
    store = new SurvivingHistory(node.snapshots(), cluster);
    long room = node.heap().heapBytes() / HEAP_PER_SEARCHES / SEARCH_BYTES;
    searches = new Semaphore(Math.clamp(room, 1, Integer.MAX_VALUE), true);
    recent = slots.stream().map(_ -> new RecentRecords(node, store)).toList();
  }

  @Override
  public CheckResult check(List<byte[]> records) throws InterruptedException {
    Attempt first = new Attempt(bases.get());
    CheckResult result = first.check(records);
    if (first.confirmed && !first.doubted) {
      return result;
    }
    KnownBasis.Known now = bases.refresh();
    if (now.digest() == first.known.digest()) {
      return result;
    }
    result.answers().close();
    return new Attempt(now).check(records);
  }

  void clear() {
    recent.forEach(RecentRecords::clear);
    lastListed.clear();
  }

  /** Some records' checks under one basis. */
  private final class Attempt {
    private final KnownBasis.Known known;
    private final Basis basis;

    /** A cell has answered, and so would have told of a newer run. */
    private volatile boolean confirmed;

    /** Something suggests that the basis is outdated. */
    private volatile boolean doubted;

    Attempt(KnownBasis.Known known) {
      this.known = known;
      basis = known.basis();
    }

    CheckResult check(List<byte[]> records) throws InterruptedException {
      Semaphore turns = new Semaphore(RECORDS_AT_ONCE);
      AnswerSpool answers =
          new AnswerSpool(node.disk(), node.folder(), records.size(), basis.rules().size());
      try {
        Parallel.forEach(
            records.size(),
            at -> {
              turns.acquire();
              try {
                Parallel.forEach(basis.rules().size(), rule -> search(records, at, rule, answers));
              } finally {
                turns.release();
              }
            });
      } catch (InterruptedException | RuntimeException e) {
        answers.close();
        throw e;
      }
      List<String> rules =
          basis.rules().stream()
              .map(Basis.OfRule::name)
              .filter(it -> !it.equals(Rule.NONE))
              .toList();
      List<RuleColumns> columns =
          basis.rules().stream()
              .flatMap(
                  it ->
                      it
                          .logged()
                          .map(rule -> new RuleColumns(it.name(), rule.plan().settings()))
                          .stream())
              .toList();
      return new CheckResult(
          basis.run(), basis.complete(), basis.behind(), rules, columns, answers);
    }

    private void search(List<byte[]> records, int at, int rule, AnswerSpool answers)
        throws InterruptedException {
      Basis.OfRule named = basis.rules().get(rule);
      searches.acquire();
      try {
        answers.put(at, rule, named.name(), under(named, records.get(at)).finish());
      } finally {
        searches.release();
      }
    }

    private RuleAnswer under(Basis.OfRule named, byte[] record) throws InterruptedException {
      RuleAnswer answer = new RuleAnswer(named.name());
      LoggedRule rule = named.logged().orElse(null);
      if (rule == null) {
        doubted = true;
        answer.missCell(
            null,
            "The signatures of run %d have given way to those of other settings."
                .formatted(basis.run()));
        return answer;
      }
      TokenSet tokens = new Tokeniser(rule.plan().settings()).tokenise(record);
      if (tokens.size() > 0) {
        List<List<ScoreRequest>> own =
            Parallel.map(
                named.orders().size(), at -> probeAll(named.orders().get(at), tokens, answer));
        List<long[]> signed = new ArrayList<>();
        for (ScoreRequest inCell : own.stream().flatMap(List::stream).toList()) {
          atHome(answer, () -> signedVersions(rule, inCell)).ifPresent(signed::add);
        }
        Query query = OpenDrafts.sign(rule, tokens, 0);
        atHome(answer, () -> ownPartners(rule, tokens, query, signed))
            .ifPresent(partners -> answer.add(calls.self(), partners));
      } else {
        answer.skip(SkipReason.of(new RuleColumns(named.name(), rule.plan().settings()), record));
      }
      return answer;
    }

    private List<ScoreRequest> probeAll(Basis.Signers signers, TokenSet tokens, RuleAnswer answer)
        throws InterruptedException {
      LoggedRule rule = signers.rule();
      Query query = OpenDrafts.sign(rule, tokens, 0);
      long bits = rule.plan().signer(rule.order()).cellsOf(tokens);
      int[] cells = BitSet.valueOf(new long[] {bits}).stream().toArray();
      return Parallel.map(cells.length, at -> probe(signers, cells[at], tokens, query, answer))
          .stream()
          .flatMap(Optional::stream)
          .toList();
    }

    /** Returns this office's own candidates, if it has any. */
    private Optional<ScoreRequest> probe(
        Basis.Signers signers, int number, TokenSet tokens, Query query, RuleAnswer answer)
        throws InterruptedException {
      LoggedRule rule = signers.rule();
      CellName cell = new CellName(rule.slot(), rule.plan().digest(), number);
      Search search = new Search(cell, rule.order().digest());
      Set<String> expected = lastListed.getOrDefault(search, signers.offices());
      List<String> holders = rule.holders().get(number);
      long ticket = drafts.open(rule, tokens, basis.frontier());
      CellAnswer found;
      try {
        Probe probe =
            new Probe(
                cell,
                basis.run(),
                rule.order().digest(),
                Probe.digestOf(expected),
                ticket,
                query,
                basis.frontier().digest());
        BriefCalls.Reply reply = calls.callAny(holders, LookupRoutes.PROBE, probe.encode());
        found = CellAnswer.decode(reply.answer());
        confirmed = true;
        if (found.newestRun() > known.endedUpTo()
            || !reply.peer().equals(holders.getFirst())
            || !found.failures().isEmpty()) {
          doubted = true;
        }
      } catch (NearjoinException e) {
        doubted = true;
        answer.missCell(number, String.valueOf(e.getMessage()));
        return Optional.empty();
      } finally {
        drafts.close(ticket);
      }
      found.offices().ifPresent(listed -> lastListed.put(search, listed));
      missAllBut(found.offices().orElse(expected), signers.offices(), answer);
      found.partners().forEach(answer::add);
      found.failures().forEach(answer::missOffice);
      answer.cutIf(found.cut());
      return found.ownPlaces().length == 0 || basis.cutoff().isEmpty()
          ? Optional.empty()
          : Optional.of(
              new ScoreRequest(
                  cell,
                  basis.frontier().runOf(calls.self()),
                  found.ownChain(),
                  found.ownPlaces(),
                  Draft.of(tokens, ticket)));
    }

    private void missAllBut(Set<String> whole, Set<String> offices, RuleAnswer answer) {
      for (String office : offices) {
        boolean allRecent = office.equals(calls.self()) && basis.cutoff().isEmpty();
        if (!whole.contains(office) && !allRecent) {
          answer.missOffice(
              office,
              "An owner lacks its signatures of run %d, as after an erasure. A run sends them."
                  .formatted(basis.frontier().runOf(office)));
        }
      }
    }

    private <T> Optional<T> atHome(RuleAnswer answer, Callable<T> work)
        throws InterruptedException {
      try {
        return Optional.of(cores.compute(work));
      } catch (NearjoinException e) {
        doubted = true;
        answer.missOffice(calls.self(), String.valueOf(e.getMessage()));
        return Optional.empty();
      }
    }

    /** Some may have been replaced or deleted since. */
    private long[] signedVersions(LoggedRule rule, ScoreRequest own) {
      SignedRecords records = slots.get(rule.slot()).office();
      if (!records.hasCut(own.run(), basis.cutoff().orElseThrow())) {
        throw new NearjoinException(
            ErrorCode.STATE_LOST, "Its signatures are not those of run %d.".formatted(own.run()));
      }
      return records.read(own.wanted(), store, it -> Optional.of(it.sequence())).stream()
          .mapToLong(Long::longValue)
          .toArray();
    }

    /**
     * Reads all candidates at one position, so that a record that is being rewritten counts once.
     * Call it after finding the signed ones, or one of those could be from after that position.
     */
    private List<Scored> ownPartners(
        LoggedRule rule, TokenSet tokens, Query query, List<long[]> signed)
        throws InterruptedException {
      RecentRecords.Candidates since =
          recent
              .get(rule.slot())
              .candidates(known.digest(), rule, basis.cutoff(), cluster.position(), query);
      long[] versions =
          LongStream.concat(
                  signed.stream().flatMapToLong(LongStream::of), LongStream.of(since.versions()))
              .sorted()
              .distinct()
              .toArray();
      List<Scored> partners = new ArrayList<>();
      for (int from = 0;
          from < versions.length && partners.size() <= CheckResult.MOST_PARTNERS;
          from += Verification.PER_ROUND) {
        long[] some =
            Arrays.copyOfRange(
                versions, from, Math.min(versions.length, from + Verification.PER_ROUND));
        Function<Version, Optional<Scored>> scorer =
            Draft.of(tokens, Nonce.next()).scorer(rule.plan().settings());
        node.snapshots()
            .at(since.position())
            .read(some, it -> scorer.apply(it).ifPresent(partners::add));
      }
      return partners;
    }
  }
}
