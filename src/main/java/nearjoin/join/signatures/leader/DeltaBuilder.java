package nearjoin.join.signatures.leader;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.join.shared.VersionId;
import nearjoin.join.signatures.messages.FindingsPage;
import nearjoin.join.signatures.messages.LoggedCutoff;
import nearjoin.results.ListedPairs;
import nearjoin.results.OfficeRecords;
import nearjoin.results.RecordRef;
import nearjoin.results.RecordTable;
import nearjoin.results.ResultDelta;
import nearjoin.results.ResultHeap;
import nearjoin.results.query.ResultRecords;
import org.jspecify.annotations.Nullable;

/**
 * Turns the accounts into what changes the base result.
 *
 * <p>Each office is taken as of the last of the cuts that it is given with, or as of the base if
 * there is none. In a complete run that is the same run for all. In an interim result it is not,
 * and a pair is listed if it is alive in the newest run that both of its offices have reached. So
 * no pair goes missing merely because one of them is away.
 */
final class DeltaBuilder {
  /** The heap that offices share while their ids are read and sorted. A large one has it alone. */
  private static final int READING_MB =
      Math.clamp(ResultHeap.OF_THIS_NODE.spareBytes() / (8 << 20), 1, Integer.MAX_VALUE);

  /** An office takes so much for the page that it decodes, and more for its records. */
  private static final int PAGE_MB = 12;

  private static final int RECORDS_IN_A_MB = 20_000;

  private final Accounts accounts;
  private final Baseline base;
  private final BaseNames names;
  private final List<List<LoggedCutoff>> cuts;
  private final List<ResultDelta.BlockChange> blocks;
  private final BlockArrivals arrivals;
  private final BasePairs fromBase;

  /** Each office's cuts begin with that of the first open run. */
  DeltaBuilder(Accounts accounts, Baseline base, BaseNames names, List<List<LoggedCutoff>> cuts) {
    this.names = names;
    this.accounts = accounts;
    this.base = base;
    this.cuts = cuts;
    blocks = blocks();
    arrivals = new BlockArrivals(blocks, base.result().blocks());
    fromBase = new BasePairs(names, base.result(), arrivals);
  }

  ResultDelta build() {
    Set<String> dropped = new TreeSet<>(base.state().cuts().keySet());
    Map<String, long[]> dead = new TreeMap<>();
    for (int office = 0; office < cuts.size(); office++) {
      OfficeAccount account = accounts.offices.get(office);
      if (names.carriesOver(office)) {
        dropped.remove(account.office);
        dead.put(account.office, names.deadBy(office, runAt(cuts.get(office).size())));
      }
    }

    int fewestCuts = cuts.stream().mapToInt(List::size).min().orElseThrow();
    for (int office = 0; office < cuts.size(); office++) {
      if (cuts.get(office).size() > fewestCuts) {
        for (long name : dead.getOrDefault(accounts.offices.get(office).office, new long[0])) {
          keepPairsWithOfficesBehind(office, name);
        }
      }
    }
    return new ResultDelta(base.run() == 0, dropped, dead, listed(), blocks);
  }

  private ChosenPairs found() {
    return ChosenPairs.allOf(accounts.pages().map(FindingsPage::pairs).toList())
        .where(
            (a, b) ->
                isAlive(a, reachedByBoth(a, b))
                    && isAlive(b, reachedByBoth(a, b))
                    && !carriesOver(a, b));
  }

  /** An office that is afresh has its published pairs found again. */
  private boolean carriesOver(long a, long b) {
    return names.arePublished(a, b)
        || ((names.isRenamed(a) || names.isRenamed(b)) && names.isInBase(a) && names.isInBase(b));
  }

  private void keepPairsWithOfficesBehind(int office, long nameInBase) {
    ResultRecords records = base.result().records();
    int record = records.find(accounts.offices.get(office).office, nameInBase);
    long version =
        record == RecordTable.ABSENT ? BaseNames.NO_VERSION : names.versionOf(records.ref(record));
    if (version != BaseNames.NO_VERSION) {
      fromBase.keep(
          record,
          other -> {
            long run = runAt(reachedByBoth(version, other));
            return !names.isDeadBy(version, run) && !names.isDeadBy(other, run);
          });
    }
  }

  /** Leaves out a pair whose id an absent office has yet to give, or that a block has anew. */
  private ListedPairs listed() {
    LongPredicate known =
        version ->
            fromBase.record(version) != null
                || accounts.homeOf(version).named.hasId(VersionId.sequence(version));
    ChosenPairs found = withoutRepeats(found().where((a, b) -> known.test(a) && known.test(b)));
    ChosenPairs pairs = found.and(fromBase.all());
    RecordTable records = recordsIn(pairs);
    ListedPairs.Builder listed = new ListedPairs.Builder(records);
    pairs.forEach(
        (a, b, overlap, union) -> listed.add(find(records, a), find(records, b), overlap, union));
    return listed.build();
  }

  private ChosenPairs withoutRepeats(ChosenPairs pairs) {
    ChosenPairs outdated = pairs.where((a, b) -> !isCurrent(a) || !isCurrent(b));
    if (outdated.count() == 0) {
      return pairs;
    }
    RecordTable records = recordsIn(outdated);
    Set<List<Long>> repeats = new HashSet<>();
    outdated.forEach(
        (a, b, _, _) -> {
          RecordRef first = records.ref(find(records, a));
          RecordRef second = records.ref(find(records, b));
          if (isCurrent(a) ? arrivals.joins(second, first) : arrivals.joins(first, second)) {
            repeats.add(List.of(a, b));
          }
        });
    return pairs.where((a, b) -> !repeats.contains(List.of(a, b)));
  }

  /** Whether a listed version is still alive at its own office's last cut. */
  private boolean isCurrent(long version) {
    List<LoggedCutoff> own = cuts.get(VersionId.office(version));
    return own.isEmpty() || isAlive(version, own.size());
  }

  private RecordTable recordsIn(ChosenPairs pairs) {
    long[] versions = pairs.versions();
    Semaphore megabytes = new Semaphore(READING_MB);
    try (HeapBudget.Arrival text = accounts.budget.arrival()) {
      return RecordTable.of(
          IntStream.range(0, cuts.size())
              .parallel()
              .mapToObj(office -> recordsOf(office, versions, megabytes, text))
              .toList());
    }
  }

  /** No version has the name 0, so each search ends between two versions. */
  private OfficeRecords recordsOf(
      int office, long[] versions, Semaphore megabytes, HeapBudget.Arrival text) {
    OfficeAccount account = accounts.offices.get(office);
    int from = ~Arrays.binarySearch(versions, VersionId.of(office, 0));
    int to = ~Arrays.binarySearch(versions, VersionId.of(office + 1, 0));
    LongPredicate isAsked =
        version ->
            Arrays.binarySearch(versions, from, to, version) >= 0
                && fromBase.record(version) == null;
    Stream<RecordRef> kept =
        Arrays.stream(versions, from, to).mapToObj(fromBase::record).filter(Objects::nonNull);
    Stream<RecordRef> asked =
        account
            .named
            .refs(account.office)
            .filter(ref -> isAsked.test(VersionId.of(office, ref.sequence())))
            .map(ref -> names.inResult(VersionId.of(office, ref.sequence()), ref));
    int share = Math.min(READING_MB, PAGE_MB + (to - from) / RECORDS_IN_A_MB);
    megabytes.acquireUninterruptibly(share);
    try {
      return OfficeRecords.naming(
          account.office, Stream.concat(kept, asked).map(ref -> counted(ref, text)));
    } finally {
      megabytes.release(share);
    }
  }

  /** Long ids that are much alike arrive in a few bytes each. */
  private static RecordRef counted(RecordRef record, HeapBudget.Arrival text) {
    long bytes = ResultHeap.bytesFor(record);
    if (bytes > 0) {
      text.add(bytes);
    }
    return record;
  }

  private int find(RecordTable records, long version) {
    return records.find(accounts.homeOf(version).office, names.nameInResult(version));
  }

  private List<ResultDelta.BlockChange> blocks() {
    List<ResultDelta.BlockChange> changes = new ArrayList<>();
    for (BlockGroup group : BlockGroup.allOf(accounts, names)) {
      long[] members =
          Arrays.stream(group.newcomers())
              .filter(
                  version ->
                      isAlive(version, cuts.get(VersionId.office(version)).size())
                          && tokensOf(version) != null)
              .toArray();
      if (group.baseBlocks().size() > 1
          || members.length > (group.baseBlocks().isEmpty() ? 1 : 0)) {
        List<String> pivot =
            MissingRecords.pivotOf(group, members, accounts, base, _ -> false).orElseThrow();
        List<ResultDelta.Member> added =
            Arrays.stream(members).mapToObj(version -> memberOf(version, pivot)).toList();
        changes.add(new ResultDelta.BlockChange(group.baseBlocks(), pivot, added));
      }
    }
    return changes;
  }

  private ResultDelta.Member memberOf(long version, List<String> pivot) {
    ResultDelta.Member member = Objects.requireNonNull(tokensOf(version)).around(pivot);
    return names.isRenamed(version)
        ? new ResultDelta.Member(
            names.inResult(version, member.record()), member.missing(), member.extra())
        : member;
  }

  private NamedVersions.@Nullable Tokens tokensOf(long version) {
    return accounts.homeOf(version).named.tokensOf(VersionId.sequence(version));
  }

  /** How many of the open runs both offices have reached. */
  private int reachedByBoth(long a, long b) {
    return Math.min(cuts.get(VersionId.office(a)).size(), cuts.get(VersionId.office(b)).size());
  }

  /** No finding is needed as of the base, which has all its pairs already. */
  private boolean isAlive(long version, int reached) {
    return reached > 0
        && accounts
            .homeOf(version)
            .isAliveAt(
                VersionId.sequence(version), cuts.get(VersionId.office(version)).get(reached - 1));
  }

  private long runAt(int reached) {
    return reached == 0
        ? base.run()
        : cuts.stream()
            .filter(some -> some.size() >= reached)
            .findFirst()
            .orElseThrow()
            .get(reached - 1)
            .run();
  }
}
