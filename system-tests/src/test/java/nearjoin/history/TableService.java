package nearjoin.history;

import java.util.List;

/** A table of a database, which {@code sync} follows into one office. */
public interface TableService {
  String office();

  /** Commits the edits, and returns once {@code sync} reports a good pass that began after that. */
  void commitAndAwaitPass(List<Edit> edits) throws InterruptedException;
}
