package nearjoin.lab.local;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * A local cluster's ports: a block for traffic between nodes, then a block for their APIs. So
 * packets can be counted by port range.
 *
 * @param places the size of each block, with room for offices that join later
 */
public record Ports(int base, int places) {
  /** Free blocks are sought just below the ports that Linux gives to outgoing connections. */
  private static final int SEARCH_END = 32_768;

  private static final int SEARCH_WIDTH = 4096;

  /**
   * Programs that make clusters side by side, as the tests do, each search a range further down.
   */
  private static final int SEARCH_RANGE = Integer.getInteger("nearjoin.port.range", 0) % 6;

  private static final int SEARCH_TRIES = 100;

  /** Each search goes on after the last, whose cluster may not be listening yet. */
  private static final AtomicInteger SEARCHED =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(SEARCH_WIDTH));

  public Ports {
    if (base < 1 || base + 2L * places > 65_536) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "The cluster needs %d ports, which do not fit from %d up.".formatted(2 * places, base));
    }
  }

  static Ports from(int base, int offices) {
    Ports ports = new Ports(base, placesFor(offices));
    OptionalInt taken = ports.firstTaken();
    if (taken.isPresent()) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "The cluster needs ports %d to %d, but cannot have %d. Choose another --base-port."
              .formatted(base, ports.api(ports.places - 1), taken.getAsInt()));
    }
    return ports;
  }

  public static Ports findFree(int offices) {
    int places = placesFor(offices);
    for (int tries = 0; tries < SEARCH_TRIES; tries++) {
      int base =
          SEARCH_END
              - SEARCH_RANGE * SEARCH_WIDTH
              - 2 * places
              - Math.floorMod(SEARCHED.getAndAdd(2 * places), SEARCH_WIDTH);
      Ports ports = new Ports(base, places);
      if (ports.firstTaken().isEmpty()) {
        return ports;
      }
    }
    throw new NearjoinException(
        ErrorCode.OVER_LIMIT, "Found no " + 2 * places + " free ports in a row. Give --base-port.");
  }

  /** Nodes reach each other on {@link #base} to this port. */
  public int lastPeerPort() {
    return peer(places - 1);
  }

  int peer(int place) {
    return base + place;
  }

  int api(int place) {
    return base + places + place;
  }

  private OptionalInt firstTaken() {
    return IntStream.range(base, base + 2 * places).filter(port -> !isFree(port)).findFirst();
  }

  private static int placesFor(int offices) {
    return offices + Math.max(8, offices / 20);
  }

  private static boolean isFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException taken) {
      return false;
    }
  }
}
