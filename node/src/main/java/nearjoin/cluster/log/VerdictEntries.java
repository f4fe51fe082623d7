package nearjoin.cluster.log;

import java.util.List;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** Applies the entries that log and file verdicts. */
final class VerdictEntries {
  private final LogState state;

  VerdictEntries(LogState state) {
    this.state = state;
  }

  void append(Entry.AppendVerdicts append) {
    JudgedResult judged = append.judged();
    try {
      state.requireCurrent(append);
      state.verdictLog().append(append, state.runs().latestCompleteNumber());
    } catch (NearjoinException e) {
      // A leader that keeps other runs, or numbers the events otherwise, has acknowledged them.
      if (state.mayDifferUnseen()
          && state.runs().lacksARerun()
          && judged != null
          && judged.wasPublished(state.runs())) {
        state.displacedVerdicts().addRefused(append.events(), e.code() != ErrorCode.NOT_FOUND);
      }
      throw e;
    }
    append.imported().forEach(key -> state.verdictTable().put(key, null));
  }

  void flush(Entry.FlushVerdicts flush) {
    List<byte[]> before = state.verdictLog().head().recent();
    state.verdictLog().flush(flush);
    if (state.mayDifferUnseen()) {
      // The file holds the leader's events, which may not be these.
      int filed = before.size() - state.verdictLog().head().recent().size();
      state.displacedVerdicts().add(before.subList(0, filed));
    }
  }
}
