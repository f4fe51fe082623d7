package nearjoin.history;

import java.util.List;

/** The command {@code load}, as its user sees it. */
public interface LoadService {
  /** What a load says of its files. */
  record Counts(long records, long changed, long deletions, long deleted) {}

  /** Whether its files have columns, so that all records need the same fields. */
  boolean loadsTables();

  /** Throws {@link nearjoin.common.error.NearjoinException} unless the load is complete. */
  Counts load(String office, List<Edit> edits) throws InterruptedException;
}
