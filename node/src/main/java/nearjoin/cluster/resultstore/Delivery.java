package nearjoin.cluster.resultstore;

import java.util.List;
import java.util.stream.IntStream;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.resultstore.ResultStore.RuleChange;
import nearjoin.results.RecordTable;
import nearjoin.results.ResultDelta;

/**
 * How the other voters get a new result.
 *
 * @param followers those that begin while the leader is still building it
 * @param asFiles whether they copy its finished files. An update has far fewer bytes, but coding it
 *     takes most of the leader's time, and each voter as long again
 */
record Delivery(List<String> followers, boolean asFiles) {
  /** Fewer records are coded and decoded in about a second. */
  static final int MANY_RECORDS = 100_000;

  /** Of the data's size, for all voters together. A run's bytes must stay under a tenth. */
  private static final double MOST_COPIED = 0.01;

  /** In the files, without the id, and on the high side. */
  private static final long RECORD_BYTES = 20;

  private static final long PAIR_BYTES = 8;
  private static final long DIFFERENCE_BYTES = 4;
  private static final int SAMPLED_IDS = 1000;

  static Delivery choose(Roster roster, String leader, long dataBytes, List<RuleChange> changes) {
    boolean isLarge =
        changes.stream().mapToLong(it -> it.delta().pairs().records().size()).sum() >= MANY_RECORDS;
    boolean fromNothing = changes.stream().allMatch(it -> it.delta().fromNothing());
    // A small night is not worth the messages.
    if (roster.clusterVersion() < Release.THIRD_VERSION || !(isLarge || fromNothing)) {
      return new Delivery(List.of(), false);
    }
    List<String> others = roster.voters().stream().filter(it -> !it.equals(leader)).toList();
    // A night's files hold old clusters too, whose size its delta does not tell.
    boolean asFiles =
        isLarge
            && (others.isEmpty()
                || (roster.neighboursOf(leader).containsAll(others)
                    && fromNothing
                    && others.size()
                            * changes.stream().mapToDouble(it -> fileBytes(it.delta())).sum()
                        <= MOST_COPIED * dataBytes));
    return new Delivery(others, asFiles);
  }

  private static double fileBytes(ResultDelta delta) {
    RecordTable records = delta.pairs().records();
    double idBytes =
        IntStream.iterate(0, at -> at < records.size(), at -> at + 1 + records.size() / SAMPLED_IDS)
            .map(records::idLength)
            .average()
            .orElse(0);
    long tokens = 0;
    for (ResultDelta.BlockChange block : delta.blocks()) {
      tokens += bytesOf(block.pivot());
      for (ResultDelta.Member member : block.added()) {
        tokens += DIFFERENCE_BYTES * member.missing().length + bytesOf(member.extra());
      }
    }
    return records.size() * (RECORD_BYTES + idBytes)
        + PAIR_BYTES * delta.pairs().pairs().size()
        + tokens;
  }

  private static long bytesOf(List<String> words) {
    return words.stream().mapToLong(it -> DIFFERENCE_BYTES + it.length()).sum();
  }
}
