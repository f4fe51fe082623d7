package nearjoin.client.ingest.guards;

import java.util.ArrayList;
import java.util.List;

/** Messages about bad input, of which only the first few are worth showing. */
public final class Findings {
  private static final int SHOWN = 10;

  private final List<String> first = new ArrayList<>();
  private long count;

  public void add(String message) {
    if (++count <= SHOWN) {
      first.add(message);
    }
  }

  public long count() {
    return count;
  }

  /** The first few, and then how many more there are. */
  public List<String> lines() {
    List<String> lines = new ArrayList<>(first);
    if (count > SHOWN) {
      lines.add("... and " + (count - SHOWN) + " more.");
    }
    return lines;
  }
}
