package nearjoin.join.signatures.verify;

import java.util.ArrayList;
import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A record of one or more undecided candidates, and what its home has said of it. */
final class Subject {
  /** Names are numbers of writes, which start at 1. */
  static final long NO_NAME = 0;

  final long id;
  final int size;
  final List<Candidate> candidates = new ArrayList<>(1);
  long name = NO_NAME;
  @Nullable SortedTokens tokens;

  /** What its verifier has counted for the tokens. */
  long tokenBytes;

  Subject(long id, int size) {
    this.id = id;
    this.size = size;
  }

  void write(ByteWriter out) {
    out.number(id).number(size).number(name);
    out.list(tokens == null ? List.of() : tokens.list(), out::text);
  }

  static Subject read(ByteReader in) {
    Subject subject = new Subject(in.number(), in.smallNumber());
    subject.name = in.number();
    List<String> tokens = in.list(in::text);
    subject.tokens = tokens.isEmpty() ? null : SortedTokens.of(tokens);
    return subject;
  }
}
