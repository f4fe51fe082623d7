package nearjoin.join.shared;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.Tokeniser;

/** A kind of question Q about one record, with answer A. Both ends of it stand in one class. */
public interface RecordQuery<Q, A> {
  /** What an office needs to answer. */
  record Context(Threshold threshold, Tokeniser tokeniser) {}

  /** Whether its messages hold text, which is worth compressing. */
  boolean isText();

  void writeQuestions(List<Q> questions, ByteWriter out);

  List<Q> readQuestions(ByteReader in, int count);

  void answer(Q question, Version version, Context context, ByteWriter out);

  A readAnswer(Q question, String office, long sequence, ByteReader in);
}
