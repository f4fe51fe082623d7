package nearjoin.join.postings;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.postings.messages.Generation;

/**
 * Starts a task, or asks how it is going.
 *
 * @param instruction empty in a poll
 * @param offset how much of the output the leader has already
 */
record TaskRequest(Id id, byte[] instruction, int offset) {
  private static final List<TaskKind> KINDS = List.of(TaskKind.values());

  /**
   * Names one attempt at one task.
   *
   * @param digest of the instruction, which a later leader may word differently
   */
  record Id(Generation generation, TaskKind kind, int index, int attempt, long digest) {}

  byte[] encode() {
    ByteWriter out = id.generation().write(new ByteWriter()).number(KINDS.indexOf(id.kind()));
    out.number(id.index()).number(id.attempt()).fixed(id.digest(), Long.BYTES);
    return out.bytes(instruction).number(offset).toBytes();
  }

  static TaskRequest read(ByteReader in) {
    Id id =
        new Id(
            Generation.read(in),
            KINDS.get(in.below(KINDS.size())),
            in.smallNumber(),
            in.smallNumber(),
            in.fixed(Long.BYTES));
    return new TaskRequest(id, in.bytes(), in.smallNumber());
  }
}
