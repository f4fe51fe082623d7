package nearjoin.results;

import java.util.List;

/** The blocks of a published result, as the next run needs to see them. */
public interface Blocks {
  int NONE = -1;

  /** The block that holds this version, or {@link #NONE}. */
  int blockOf(String office, long sequence);

  List<String> pivot(int block);
}
