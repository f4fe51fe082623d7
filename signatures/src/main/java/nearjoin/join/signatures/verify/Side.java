package nearjoin.join.signatures.verify;

import java.util.Arrays;
import java.util.function.LongFunction;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.shared.PowerSums;
import nearjoin.join.signatures.messages.Check;
import nearjoin.join.signatures.messages.CheckAnswer;
import org.jspecify.annotations.Nullable;

/** One end of a {@link Candidate}, and what its home has said of the tokens that it keeps. */
final class Side {
  final Subject subject;
  final Drops drops;
  char[] sums = {};

  /** The answer about the candidate's present locator. */
  @Nullable CheckAnswer remainder;

  /** Whether a confirmation was left unsettled, so that only the digest itself will do. */
  boolean owesDigest;

  Side(Subject subject, Drops drops) {
    this.subject = subject;
    this.drops = drops;
  }

  int kept() {
    return subject.size - drops.tokens();
  }

  void accept(Check.Wanted wanted, CheckAnswer answer) {
    if (wanted instanceof Check.Sums(int from, int to)) {
      sums = Arrays.copyOf(sums, to);
      System.arraycopy(answer.sums(), 0, sums, from, to - from);
    } else if (answer.equals(CheckAnswer.UNSETTLED)) {
      owesDigest = true;
    } else {
      remainder = answer;
    }
  }

  void write(ByteWriter out) {
    drops.write(out.number(subject.id));
    PowerSums.write(sums, out);
    out.flag(remainder != null);
    if (remainder != null) {
      out.number(remainder.removed()).fixed(remainder.digest(), Long.BYTES);
    }
  }

  static Side read(ByteReader in, LongFunction<Subject> subjects) {
    Side side = new Side(subjects.apply(in.number()), Drops.read(in));
    side.sums = PowerSums.read(in);
    if (in.flag()) {
      side.remainder = new CheckAnswer(new char[0], in.smallNumber(), in.fixed(Long.BYTES));
    }
    return side;
  }
}
