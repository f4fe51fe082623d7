package nearjoin.join.signatures.messages;

import java.util.Arrays;
import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.plan.MovedWords;

/** Moves some words late in the plan's order, for one run and all later ones. */
public record Amendment(long run, int[] words) {
  /** The order of a run, from an earlier order and the amendments since. */
  public static MovedWords orderAt(long run, MovedWords earlier, List<Amendment> since) {
    return earlier.and(
        since.stream().filter(it -> it.run <= run).flatMapToInt(it -> Arrays.stream(it.words)));
  }

  public void write(ByteWriter out) {
    MovedWords.writeWords(out.number(run), words);
  }

  public static Amendment read(ByteReader in) {
    return new Amendment(in.number(), MovedWords.readWords(in));
  }
}
