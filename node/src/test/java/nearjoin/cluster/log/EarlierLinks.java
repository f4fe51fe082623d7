package nearjoin.cluster.log;

/** Puts an only voter's links as cluster version 3 left them: in the tables alone. */
public final class EarlierLinks {
  private EarlierLinks() {}

  public static void dropTheCopy(RunLog log) {
    var _ =
        log.read(
            state -> {
              EntityLog now = state.entityLog();
              state.replaceEntityLog(
                  new EntityLog(now.version(), now.tables(), now.recipe(), now.links(), null));
              return now;
            });
  }
}
