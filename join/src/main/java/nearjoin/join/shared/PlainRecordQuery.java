package nearjoin.join.shared;

import java.util.Collections;
import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/** A query that asks the same of every record. */
public interface PlainRecordQuery<A> extends RecordQuery<Boolean, A> {
  static List<Boolean> questions(int count) {
    return Collections.nCopies(count, true);
  }

  @Override
  default void writeQuestions(List<Boolean> questions, ByteWriter out) {}

  @Override
  default List<Boolean> readQuestions(ByteReader in, int count) {
    return questions(count);
  }
}
