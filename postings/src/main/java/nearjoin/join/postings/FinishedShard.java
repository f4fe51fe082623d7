package nearjoin.join.postings;

import nearjoin.common.codec.ByteReader;
import nearjoin.join.postings.owner.ShardReport;

/** The accepted attempt at a shard. Its owner holds the state that the next run builds on. */
record FinishedShard(String owner, ShardReport report) {
  static FinishedShard of(Dispatcher.Output output) {
    return new FinishedShard(output.owner(), ShardReport.read(new ByteReader(output.bytes())));
  }
}
