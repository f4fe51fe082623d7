package nearjoin.join.signatures.office;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.records.store.Position;
import nearjoin.records.store.Snapshots;
import nearjoin.records.store.Version;

/**
 * The records behind an office's signatures, for checks. It never waits for a preparation, and
 * gives nothing up.
 */
public final class SignedRecords {
  private final ManifestFolder files;
  private final GuardedState state;

  /**
   * Some signatures that are alive in a run.
   *
   * @param chain the hash of the cell's chain in that run
   * @param places ascending
   */
  public record Wanted(long planDigest, int cell, long run, long chain, long[] places) {}

  SignedRecords(ManifestFolder files, GuardedState state) {
    this.files = files;
    this.state = state;
  }

  /**
   * Reads the newest signed version of each, which has the same id and tokens as the run's. Throws
   * {@code STATE_LOST} if the office no longer knows its signatures of that run.
   */
  public <T> List<T> read(Wanted wanted, Snapshots store, Function<Version, Optional<T>> reading) {
    OfficeState before = state.latest().orElseThrow(() -> forgotten(wanted));
    try {
      return read(before, wanted, store, reading);
    } catch (NearjoinException e) {
      if (e.code() != ErrorCode.DAMAGED) {
        throw e;
      }
      // A preparation may have ended meanwhile, and deleted the files that it replaced.
      return read(
          OfficeState.stored(files).orElseThrow(() -> forgotten(wanted)), wanted, store, reading);
    }
  }

  /** Whether it has followed the store up to this cutoff of a run. */
  public boolean hasCut(long run, Position cutoff) {
    return state
        .latest()
        .flatMap(it -> it.lineage().inForceAt(run))
        .filter(it -> it.cut().position().equals(cutoff))
        .isPresent();
  }

  private <T> List<T> read(
      OfficeState now, Wanted wanted, Snapshots store, Function<Version, Optional<T>> reading) {
    Chain chain = now.chains().get(wanted.cell());
    if (now.planDigest() != wanted.planDigest()
        || now.lineage().baseRun() > wanted.run()
        || chain == null
        || chain.indexOf(wanted.chain()) < 0) {
      throw forgotten(wanted);
    }
    long[] names = chain.places().namesAt(wanted.places(), files);
    List<T> results = new ArrayList<>();
    new VersionReader(store, now.lineage(), files)
        .read(
            Arrays.stream(names).sorted().distinct().toArray(),
            _ -> true,
            (version, _) -> reading.apply(version).ifPresent(results::add));
    return results;
  }

  private static NearjoinException forgotten(Wanted wanted) {
    return new NearjoinException(
        ErrorCode.STATE_LOST,
        "It no longer has its signatures of run %d. The next run makes them again."
            .formatted(wanted.run()));
  }
}
