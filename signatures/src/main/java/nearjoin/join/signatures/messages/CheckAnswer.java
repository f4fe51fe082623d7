package nearjoin.join.signatures.messages;

import java.util.ArrayList;
import java.util.List;
import nearjoin.common.codec.NumberModel;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.codec.RangeEncoder;
import nearjoin.join.shared.PowerSums;

/**
 * The answer to a {@link Check}. Only what that asked for is sent, and the rest is zero or empty.
 *
 * @param removed how many tokens were roots of the locator
 * @param digest for a {@link Check.Confirm} that the office denies, the owner reads some other
 *     digest than the one it asked about, and not the true one
 */
@SuppressWarnings("ArrayRecordComponent")
public record CheckAnswer(char[] sums, int removed, long digest) {
  /** A {@link Check.Confirm} that could not be settled. The digest itself must be asked for. */
  public static final CheckAnswer UNSETTLED = new CheckAnswer(new char[0], -1, 0);

  static void writeAll(List<CheckAnswer> answers, List<Check> asked, RangeEncoder out) {
    NumberModel removed = new NumberModel(PowerSums.MOST + 1, 2);
    for (int i = 0; i < answers.size(); i++) {
      CheckAnswer answer = answers.get(i);
      switch (asked.get(i).wanted()) {
        case Check.Sums _ -> {
          for (char sum : answer.sums()) {
            out.raw(sum, Character.SIZE);
          }
        }
        case Check.Digest(char[] locator) -> {
          removed.write(out, locator.length, answer.removed());
          out.raw(answer.digest(), Long.SIZE);
        }
        case Check.Confirm confirm ->
            removed.write(out, confirm.locator().length, answer.removed());
      }
    }
    Confirmations.write(answers, asked, out);
  }

  static List<CheckAnswer> readAll(List<Check> asked, RangeDecoder in) {
    NumberModel removed = new NumberModel(PowerSums.MOST + 1, 2);
    List<CheckAnswer> answers = new ArrayList<>();
    for (Check check : asked) {
      answers.add(
          switch (check.wanted()) {
            case Check.Sums(int from, int to) -> new CheckAnswer(readSums(to - from, in), 0, 0);
            case Check.Digest(char[] locator) ->
                new CheckAnswer(new char[0], removed.read(in, locator.length), in.raw(Long.SIZE));
            case Check.Confirm(char[] locator, long digest, _) ->
                new CheckAnswer(new char[0], removed.read(in, locator.length), digest);
          });
    }
    Confirmations.read(answers, asked, in);
    return answers;
  }

  private static char[] readSums(int count, RangeDecoder in) {
    char[] sums = new char[count];
    for (int i = 0; i < count; i++) {
      sums[i] = (char) in.raw(Character.SIZE);
    }
    return sums;
  }
}
