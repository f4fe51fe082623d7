package nearjoin.lab.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import nearjoin.lab.bench.Faults.Way;

/**
 * Every tenth office is on 2 Mbit/s, every other one of those has a delay of 600 ms too, one packet
 * in a hundred is lost, and one office stays away until the others have nothing left to do.
 */
final class HarshNetwork {
  private static final int OFFICES_PER_SLOW_OFFICE = 10;
  private static final int PACKETS_PER_LOSS = 100;

  private HarshNetwork() {}

  /** The options of {@code cluster up} that give the slow offices their links. */
  static List<String> upOptions(List<String> offices) {
    List<String> options = new ArrayList<>();
    for (int slow = 0; slow * OFFICES_PER_SLOW_OFFICE < offices.size(); slow++) {
      String office = offices.reversed().get(slow * OFFICES_PER_SLOW_OFFICE);
      options.add("--office-link=" + office + (slow % 2 == 0 ? "=2mbit/600ms" : "=2mbit/40ms"));
    }
    return options;
  }

  /** Starts to lose packets, and returns what is to happen in each run. */
  static Disturbance begin(Outages outages, PacketFilter packets, String absent)
      throws IOException, InterruptedException {
    packets.loseOneIn(PACKETS_PER_LOSS);
    return new Absence(outages, packets, Way.PAUSE, _ -> List.of(absent));
  }
}
