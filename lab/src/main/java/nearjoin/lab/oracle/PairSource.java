package nearjoin.lab.oracle;

import java.io.IOException;
import java.util.List;
import java.util.function.LongPredicate;

/** A set of pairs that may be too large to hold, but can be gone through more than once. */
public interface PairSource {
  PairTally tally() throws IOException, InterruptedException;

  /** The pairs whose {@link Pair#hash} is wanted. Many threads may ask at once. */
  List<Pair> select(LongPredicate wanted) throws IOException, InterruptedException;
}
