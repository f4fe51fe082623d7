package nearjoin.server.node.office;

import java.util.List;
import java.util.Optional;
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

  LossFinder(NodeContext context, RecordStore store, PendingCheck pending) {
    office = context.office();
    this.store = store;
    this.pending = pending;
    uncheckedAfter = ConfirmingLogNote.uncheckedAfter(context);
  }

  /**
   * A loss that was found earlier stands, although the run log has gone back to before it.
   *
   * @param others more positions to pass, but for those that an accepted loss has ended
   */
  Optional<GateState.Lost> find(@Nullable BranchPosition logged, List<BranchPosition> others) {
    Optional<BranchPosition> forgotten =
        pending
            .lacking()
            .filter(it -> logged == null || BranchPosition.ORDER.compare(logged, it) < 0);
    return findAmong(
        Stream.of(Stream.ofNullable(logged), others.stream(), forgotten.stream())
            .flatMap(positions -> positions)
            .filter(it -> logged == null || it.incarnation() >= logged.incarnation()));
  }

  Optional<GateState.Lost> findAmong(Stream<BranchPosition> positions) {
    List<BranchPosition> lacking =
        positions
            .filter(it -> lossAgainst(it).isPresent())
            .sorted(BranchPosition.ORDER.reversed())
            .toList();
    return lacking.stream()
        .findFirst()
        .flatMap(this::lossAgainst)
        .map(finding -> new GateState.Lost(lacking, finding));
  }

  private Optional<NearjoinException> lossAgainst(BranchPosition position) {
    return store.lossAgainst(position).or(() -> doubtAbout(position));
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
