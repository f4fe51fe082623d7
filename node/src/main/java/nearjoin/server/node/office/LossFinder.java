package nearjoin.server.node.office;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Branch;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.Position;
import nearjoin.records.store.Positions;
import nearjoin.records.store.RecordStore;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.legacy.ConfirmingLogNote;
import org.jspecify.annotations.Nullable;

/** Holds the store to the positions that its office is known to have reached. */
final class LossFinder {
  private final String office;
  private final RecordStore store;
  private final PendingCheck pending;
  private final Optional<Position> uncheckedAfter;

  /** The latest of the clients' receipts that the store lacks. They present it after a restart. */
  private volatile @Nullable BranchPosition presented;

  LossFinder(NodeContext context, RecordStore store, PendingCheck pending) {
    office = context.office();
    this.store = store;
    this.pending = pending;
    uncheckedAfter = ConfirmingLogNote.uncheckedAfter(context);
  }

  /**
   * A loss that was found earlier stands, although the run log has gone back to before it. The
   * positions that an accepted loss has ended do not count.
   */
  Optional<GateState.Lost> find(
      @Nullable BranchPosition logged,
      @Nullable BranchPosition displaced,
      List<BranchPosition> witnessed) {
    Optional<BranchPosition> forgotten =
        pending
            .lacking()
            .filter(it -> logged == null || BranchPosition.ORDER.compare(logged, it) < 0);
    List<BranchPosition> fromLog =
        Stream.of(Stream.ofNullable(logged), Stream.ofNullable(displaced), forgotten.stream())
            .flatMap(positions -> positions)
            .toList();
    // Only a restored run log can name a write from before the voters started empty.
    return findAmong(
        Stream.of(fromLog.stream(), witnessed.stream(), Stream.ofNullable(presented))
            .flatMap(positions -> positions)
            .filter(it -> logged == null || it.incarnation() >= logged.incarnation()),
        it ->
            store
                .lossAgainst(it)
                .or(() -> fromLog.contains(it) ? doubtAbout(it) : Optional.empty()));
  }

  /** For one that the store lacks. Empty if as late a one has been presented before. */
  synchronized Optional<GateState.Lost> findInReceipt(BranchPosition receipt) {
    BranchPosition known = presented;
    if (known != null && BranchPosition.ORDER.compare(receipt, known) <= 0) {
      return Optional.empty();
    }
    presented = receipt;
    return findAmongWitnessed(Stream.concat(Stream.of(receipt), pending.lacking().stream()));
  }

  Optional<GateState.Lost> findAmongWitnessed(Stream<BranchPosition> positions) {
    return findAmong(positions, store::lossAgainst);
  }

  private static Optional<GateState.Lost> findAmong(
      Stream<BranchPosition> positions,
      Function<BranchPosition, Optional<NearjoinException>> lossAgainst) {
    List<BranchPosition> lacking =
        positions
            .map(it -> it.withTouches(0))
            .filter(it -> lossAgainst.apply(it).isPresent())
            .sorted(BranchPosition.ORDER.reversed())
            .toList();
    return lacking.stream()
        .findFirst()
        .flatMap(lossAgainst)
        .map(finding -> new GateState.Lost(lacking, finding));
  }

  /** Such a position has neither a branch nor a hash left to be checked by. */
  private Optional<NearjoinException> doubtAbout(BranchPosition position) {
    return uncheckedAfter
        .filter(_ -> position.branch() == Branch.NONE && position.sequence() < store.horizon())
        .filter(start -> Positions.precedes(start, position.position()))
        .map(
            _ ->
                new NearjoinException(
                    ErrorCode.RECORDS_LOST,
                    ("The records of %s ended before write %d when the voters started empty."
                            + " Restore them from a backup, or accept the loss.")
                        .formatted(office, position.sequence())));
  }
}
