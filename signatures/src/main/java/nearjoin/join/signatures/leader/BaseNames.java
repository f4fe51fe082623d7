package nearjoin.join.signatures.leader;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import nearjoin.join.OpenRuns;
import nearjoin.join.shared.VersionId;
import nearjoin.join.signatures.messages.LoggedCutoff;
import nearjoin.results.Blocks;
import nearjoin.results.RecordRef;
import nearjoin.results.RecordTable;
import org.jspecify.annotations.Nullable;

/**
 * Ties the versions of the findings to the base's records. They have the same names, unless their
 * office is afresh. A complete run drops such an office's records. An interim result keeps those
 * that are unchanged, under their old names, since their pairs may not be verified again yet.
 */
final class BaseNames {
  static final long NO_VERSION = -1;

  private static final int NAMES_AT_ONCE = 1 << 18;

  private final Accounts accounts;
  private final Baseline base;
  private final boolean[] dropped;

  /** Each office's last write that the base has under its present name. */
  private final long[] lastPublished;

  private final @Nullable Successors[] successors;

  private BaseNames(Accounts accounts, Baseline base) {
    this.accounts = accounts;
    this.base = base;
    dropped = new boolean[accounts.offices.size()];
    lastPublished = accounts.offices.stream().mapToLong(it -> lastPublished(it, base)).toArray();
    successors = new Successors[dropped.length];
    IntStream.range(0, dropped.length)
        .forEach(office -> dropped[office] = accounts.offices.get(office).isAfresh(base));
  }

  static BaseNames inCompleteRun(Accounts accounts, Baseline base) {
    return new BaseNames(accounts, base);
  }

  /** An office without cuts is taken as of the base, whatever it has named since. */
  static BaseNames inInterim(Accounts accounts, Baseline base, List<List<LoggedCutoff>> cuts) {
    BaseNames names = new BaseNames(accounts, base);
    for (int office = 0; office < cuts.size(); office++) {
      if (cuts.get(office).isEmpty()) {
        names.dropped[office] = false;
      } else if (names.dropped[office]) {
        names.successors[office] = accounts.offices.get(office).successors;
        names.dropped[office] = names.successors[office] == null;
      }
    }
    return names;
  }

  boolean carriesOver(int office) {
    return !dropped[office];
  }

  /**
   * Whether two live versions were both alive in the base, which then has their pair. Owners find
   * such a pair again once an amendment has had either signed again.
   */
  boolean arePublished(long a, long b) {
    return VersionId.sequence(a) <= lastPublished[VersionId.office(a)]
        && VersionId.sequence(b) <= lastPublished[VersionId.office(b)];
  }

  boolean isRenamed(long version) {
    return successors[VersionId.office(version)] != null;
  }

  /** The base's names, ascending, that are dead by a run. Most of the dead are in no pair. */
  long[] deadBy(int office, long run) {
    OfficeAccount account = accounts.offices.get(office);
    Successors renamed = successors[office];
    if (renamed != null) {
      return renamed.deadWith(account.deadBy(run));
    }
    LongStream.Builder inBase = LongStream.builder();
    LongArrayList batch = new LongArrayList();
    Runnable lookUp =
        () -> {
          long[] names = batch.toArray();
          batch.clear();
          Arrays.sort(names);
          int[] records = base.result().records().findAll(account.office, names);
          IntStream.range(0, names.length)
              .filter(at -> records[at] != RecordTable.ABSENT)
              .forEach(at -> inBase.add(names[at]));
        };
    account
        .deadBy(run)
        .forEach(
            name -> {
              batch.add(name);
              if (batch.size() == NAMES_AT_ONCE) {
                lookUp.run();
              }
            });
    lookUp.run();
    return inBase.build().sorted().toArray();
  }

  boolean isDeadBy(long version, long run) {
    Successors renamed = successors[VersionId.office(version)];
    long name = VersionId.sequence(version);
    return accounts.homeOf(version).isDeadBy(name, run)
        || (renamed != null && run > base.run() && renamed.hasEnded(name));
  }

  /** {@link #NO_VERSION} for a record of the base that was lost, or that does not carry over. */
  long versionOf(RecordRef record) {
    int office = accounts.numberOf(record.office());
    if (office < 0 || dropped[office]) {
      return NO_VERSION;
    }
    Successors renamed = successors[office];
    long name = renamed == null ? record.sequence() : renamed.newName(record.sequence());
    return name == Successors.NONE ? NO_VERSION : VersionId.of(office, name);
  }

  boolean isInBase(long version) {
    return recordOf(version) != RecordTable.ABSENT;
  }

  int blockOf(long version) {
    int record = recordOf(version);
    return record == RecordTable.ABSENT ? Blocks.NONE : base.result().blockOf(record);
  }

  long nameInResult(long version) {
    long old = nameInBase(version);
    return old == Successors.NONE ? VersionId.sequence(version) : old;
  }

  RecordRef inResult(long version, RecordRef record) {
    return isRenamed(version) ? record.withSequence(nameInResult(version)) : record;
  }

  private static long lastPublished(OfficeAccount account, Baseline base) {
    OpenRuns.BaseCutoff cutoff = base.cutoffs().get(account.office);
    return cutoff == null || account.isAfresh(base) ? 0 : cutoff.position().sequence();
  }

  private int recordOf(long version) {
    long old = nameInBase(version);
    return old == Successors.NONE
        ? RecordTable.ABSENT
        : base.result().records().find(accounts.homeOf(version).office, old);
  }

  private long nameInBase(long version) {
    int office = VersionId.office(version);
    Successors renamed = successors[office];
    long name = VersionId.sequence(version);
    return dropped[office] ? Successors.NONE : renamed == null ? name : renamed.oldName(name);
  }
}
