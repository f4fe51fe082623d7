package nearjoin.suggest;

import java.util.Collection;
import java.util.SortedMap;
import java.util.function.Function;
import nearjoin.net.transport.Route;

/** How a suggestion reaches the offices. It needs the answer of each that it asks. */
interface Offices {
  SortedMap<String, byte[]> askEach(
      Collection<String> offices, Route route, Function<String, byte[]> request)
      throws InterruptedException;
}
