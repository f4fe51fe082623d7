package nearjoin.simulation;

/** Hears of each message and each sync, on the thread that makes it, and may strike right then. */
interface Steps {
  int APPEND_ROUTE = 2;
  int SNAPSHOT_ROUTE = 3;

  void reached(String step, String actor, String peer);

  /** Only a leader asks others to append to the run log. */
  static boolean isFromLeader(String step) {
    return step.startsWith("route " + APPEND_ROUTE + " ") && step.endsWith("request");
  }
}
