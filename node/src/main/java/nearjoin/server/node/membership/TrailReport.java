package nearjoin.server.node.membership;

import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.RunLog;
import nearjoin.net.transport.Transport;

/** A node tells a voter the id of its audit trail, and is told that of its office's first one. */
public final class TrailReport {
  /** From cluster version 3. */
  public static final Call<Long, Long> CALL = new Call<>(174, "members", Long.class, Long.class);

  /** From cluster version 4: whether the office's id may have gone with an earlier run log. */
  public static final Call<Nothing, Boolean> IS_FORGOTTEN =
      new Call<>(179, "members", Nothing.class, Boolean.class);

  private TrailReport() {}

  /** A voter's side. It waits for a restore, since the backup may know an earlier trail. */
  public static void serve(RunLog log, Transport members) {
    IS_FORGOTTEN.serve(
        members,
        (office, _) ->
            log.readCommitted(state -> state.requireRestored().trailIds().hasForgotten(office)));
    CALL.serve(
        members,
        (office, id) -> {
          Entry.NoteTrail entry = new Entry.NoteTrail(office, id);
          if (log.readCommitted(
              state -> state.requireRestored().trailIds().isNews(entry, state.roster()))) {
            log.submit(entry);
          }
          return log.read(state -> state.requireRestored().trailIds().of(office)).orElse(id);
        });
  }
}
