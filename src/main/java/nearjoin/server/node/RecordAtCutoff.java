package nearjoin.server.node;

import com.fasterxml.jackson.annotation.JsonProperty;
import nearjoin.cluster.log.Call;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Position;
import nearjoin.records.store.Snapshots;
import nearjoin.records.store.Version;

/** A voter's request for one record of an office, as a run saw it. */
record RecordAtCutoff(@JsonProperty("id") String id, @JsonProperty("cutoff") Position cutoff) {
  static final Call<RecordAtCutoff, Version> CALL =
      new Call<>(39, "review", RecordAtCutoff.class, Version.class);

  Version answer(String office, Snapshots store) {
    try {
      return store
          .at(cutoff)
          .get(id)
          .orElseThrow(() -> notFound(office + " had no record '" + id + "' at that cutoff."));
    } catch (NearjoinException e) {
      boolean gone = e.code() == ErrorCode.STATE_LOST || e.code() == ErrorCode.RECORDS_LOST;
      throw gone ? notFound(office + " no longer keeps its records as of that cutoff.") : e;
    }
  }

  private static NearjoinException notFound(String message) {
    return new NearjoinException(ErrorCode.NOT_FOUND, message);
  }
}
