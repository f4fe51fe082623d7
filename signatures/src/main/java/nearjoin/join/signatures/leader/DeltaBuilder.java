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
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.join.shared.VersionId;
import nearjoin.join.signatures.messages.LoggedCutoff;
import nearjoin.results.ListedPairs;
import nearjoin.results.NumberColumn;
import nearjoin.results.OfficeRecords;
import nearjoin.results.RecordRef;
import nearjoin.results.RecordTable;
import nearjoin.results.ResultDelta;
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
    return accounts
        .pairs()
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
    ChosenPairs pairs =
        withoutRepeats(found().where((a, b) -> known.test(a) && known.test(b)))
            .and(fromBase.all(accounts.scratch()));
    // With the blocks' new members in the table, no pair has to be numbered again.
    RecordTable records =
        recordsIn(
            pairs,
            RecordTable.naming(
                blocks.stream()
                    .flatMap(it -> it.added().stream())
                    .map(ResultDelta.Member::record)));
    return pairs.listed(records, version -> find(records, version));
  }

  private ChosenPairs withoutRepeats(ChosenPairs pairs) {
    ChosenPairs outdated = pairs.where((a, b) -> !isCurrent(a) || !isCurrent(b));
    if (outdated.count() == 0) {
      return pairs;
    }
    RecordTable records = recordsIn(outdated, RecordTable.of(List.of()));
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

  private RecordTable recordsIn(ChosenPairs pairs, RecordTable others) {
    List<NumberColumn> paired = pairs.names(cuts.size());
    return RecordTable.of(
        IntStream.range(0, cuts.size())
            .parallel()
            .mapToObj(office -> recordsOf(office, paired.get(office), others))
            .toList());
  }

  private OfficeRecords recordsOf(int number, NumberColumn paired, RecordTable others) {
    String office = accounts.offices.get(number).office;
    UnaryOperator<OfficeRecords> keep = accounts.scratch()::move;
    OfficeRecords asked = accounts.offices.get(number).named.records().among(paired);
    if (names.isRenamed(VersionId.of(number, 0))) {
      Stream<RecordRef> renamed =
          IntStream.range(0, asked.size())
              .mapToObj(asked::ref)
              .map(ref -> names.inResult(VersionId.of(number, ref.sequence()), ref));
      asked = OfficeRecords.naming(office, renamed, keep);
    }
    Stream<RecordRef> kept =
        paired.stream()
            .mapToObj(name -> fromBase.record(VersionId.of(number, name)))
            .filter(Objects::nonNull);
    return OfficeRecords.union(
        office, List.of(asked, OfficeRecords.naming(office, kept, keep), others.part(office)));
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
