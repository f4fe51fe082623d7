package nearjoin.join.signatures.leader;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import nearjoin.join.shared.Pivots;
import nearjoin.join.shared.VersionId;
import nearjoin.results.NumberColumn;
import org.jspecify.annotations.Nullable;

/** What the offices must still say, before the findings can go into a result. */
final class MissingRecords {
  /** Asked for all their tokens. The pivot in the result is then taken from all that are known. */
  private static final int FIRST_SAMPLES = 3;

  /** A member without a pivot yet is asked for all its tokens, or waits for those of others. */
  record Member(long name, List<String> pivot, boolean waitsForPivot) {}

  /** One office's, by ascending name. */
  record OfOffice(NumberColumn ids, List<Member> members) {
    LongStream names() {
      return LongStream.concat(ids.stream(), members.stream().mapToLong(Member::name));
    }
  }

  final List<OfOffice> byOffice = new ArrayList<>();
  private final Accounts accounts;
  private final Baseline base;

  /**
   * @param isAway of an office's number
   */
  MissingRecords(Accounts accounts, Baseline base, long firstOpenRun, IntPredicate isAway) {
    this.accounts = accounts;
    this.base = base;
    LongPredicate alive =
        version -> !accounts.homeOf(version).isDeadBy(VersionId.sequence(version), firstOpenRun);
    BaseNames names = BaseNames.inCompleteRun(accounts, base);
    List<NumberColumn> paired =
        accounts
            .pairs()
            .where((a, b) -> alive.test(a) && alive.test(b) && !names.arePublished(a, b))
            .names(accounts.offices.size());
    IntStream.range(0, paired.size())
        .parallel()
        .mapToObj(
            office -> {
              NamedVersions named = accounts.offices.get(office).named;
              return NumberColumn.of(
                  paired.get(office).stream().filter(name -> !named.hasId(name)));
            })
        .forEachOrdered(unknown -> byOffice.add(new OfOffice(unknown, new ArrayList<>())));
    BlockGroup.allOf(accounts, BaseNames.inCompleteRun(accounts, base))
        .forEach(
            group -> add(group, Arrays.stream(group.newcomers()).filter(alive).toArray(), isAway));
    byOffice.forEach(needs -> needs.members().sort(Comparator.comparingLong(Member::name)));
  }

  /** Empty while the sample is not in. One that an absent office would be in does without it. */
  static Optional<List<String>> pivotOf(
      BlockGroup group, long[] members, Accounts accounts, Baseline base, LongPredicate awaited) {
    if (!group.baseBlocks().isEmpty()) {
      return Optional.of(base.result().blocks().pivot(group.baseBlocks().getFirst()));
    }
    long[] known = Arrays.stream(members).filter(it -> tokensOf(it, accounts) != null).toArray();
    long[] sample = Pivots.sample(members, FIRST_SAMPLES);
    if (known.length == 0
        || (known.length < sample.length && Arrays.stream(sample).anyMatch(awaited))) {
      return Optional.empty();
    }
    return Optional.of(
        Pivots.majority(
            Arrays.stream(Pivots.spread(known, Pivots.MOST_SAMPLES))
                .mapToObj(it -> Objects.requireNonNull(tokensOf(it, accounts)).all())
                .toList()));
  }

  private static NamedVersions.@Nullable Tokens tokensOf(long version, Accounts accounts) {
    return accounts.homeOf(version).named.tokensOf(VersionId.sequence(version));
  }

  private void add(BlockGroup group, long[] members, IntPredicate isAway) {
    long[] unknown = Arrays.stream(members).filter(this::isUnknown).toArray();
    if (unknown.length == 0) {
      return;
    }
    LongPredicate askable =
        version -> isUnknown(version) && !isAway.test(VersionId.office(version));
    Optional<List<String>> pivot = pivotOf(group, members, accounts, base, askable);
    long[] sample = Arrays.stream(Pivots.sample(members, FIRST_SAMPLES)).filter(askable).toArray();
    for (long version : unknown) {
      boolean waits =
          pivot.isEmpty() && sample.length > 0 && Arrays.binarySearch(sample, version) < 0;
      byOffice
          .get(VersionId.office(version))
          .members()
          .add(new Member(VersionId.sequence(version), pivot.orElse(List.of()), waits));
    }
  }

  private boolean isUnknown(long version) {
    return tokensOf(version, accounts) == null;
  }
}
