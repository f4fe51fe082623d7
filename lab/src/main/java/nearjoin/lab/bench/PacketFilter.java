package nearjoin.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.lab.local.Ports;

/**
 * The kernel's rules for packets from or to the ports on which nodes listen to each other. Packets
 * are counted as they leave and lost as they arrive, so lost ones count, and so do their repeats.
 */
final class PacketFilter {
  /** The kernel counts resent packets for the whole namespace, the clients' included. */
  record Count(long bytes, long packets, long datagrams, long resentPackets) {}

  private final Ports ports;

  PacketFilter(Ports ports) throws IOException, InterruptedException {
    this.ports = ports;
    String rules =
        """
      table inet nearjoin {
        set ports { type inet_service; flags interval; elements = { %d-%d }; }
        set away { type ipv4_addr; }
        counter sent { }
        counter oversized { }
        counter datagrams { }
        chain tally { counter name sent; meta l4proto udp counter name datagrams; meta length > 1500 counter name oversized; }
        chain lose { ip saddr @away drop; ip daddr @away drop; }
        chain leaving {
          type filter hook output priority 0;
          tcp dport @ports goto tally; tcp sport @ports goto tally;
          udp dport @ports goto tally; udp sport @ports goto tally;
        }
        chain arriving {
          type filter hook input priority 0;
          tcp dport @ports goto lose; tcp sport @ports goto lose;
          udp dport @ports goto lose; udp sport @ports goto lose;
        }
      }
      """
            .formatted(ports.base(), ports.lastPeerPort());
    Tool.of("nft", rules).run();
  }

  void loseOneIn(int packets) throws IOException, InterruptedException {
    Tool.of("nft", "add rule inet nearjoin lose numgen random mod " + packets + " == 0 drop").run();
  }

  /** Drops all packets between the node at this address and the others. */
  void cutOff(String host) throws IOException, InterruptedException {
    Tool.of("nft", "add element inet nearjoin away { " + host + " }").run();
  }

  /** Does nothing to a node that is not cut off. */
  void reconnect(String host) throws IOException, InterruptedException {
    String element = " element inet nearjoin away { " + host + " }";
    Tool.of("nft", "add" + element + "; delete" + element).run();
  }

  /**
   * Resets all connections between nodes, as a day of idleness would end them. Returns false if the
   * kernel cannot.
   */
  boolean resetConnections() throws IOException, InterruptedException {
    String filter = "dport >= :%d and dport <= :%d".formatted(ports.base(), ports.lastPeerPort());
    Tool sockets = Tool.of("ss", "--no-header", "--tcp", "--numeric");
    Tool open = sockets.with("state", "established", filter);
    // Voters dial again at once, so only those from before count as left.
    List<String> before = endsOf(open.run());
    sockets.with("--kill", "state", "established", filter).run();
    return Collections.disjoint(Set.copyOf(before), endsOf(open.run()));
  }

  /** The listing's first two columns are the queues' lengths. */
  private static List<String> endsOf(String listing) {
    return listing
        .lines()
        .map(line -> line.replaceFirst("\\S+ +\\S+ +", "").replaceAll(" +", " ").strip())
        .toList();
  }

  /** Since the rules were set. */
  Count count() throws IOException, InterruptedException {
    JsonNode listing = Json.MAPPER.readTree(Tool.of("nft", "--json", "list", "counters").run());
    if (counter(listing, "oversized").path("packets").asLong() > 0) {
      throw new NearjoinException(
          ErrorCode.INTERNAL,
          "The kernel sent packets above 1500 bytes, so the outside count would lack headers.");
    }
    JsonNode sent = counter(listing, "sent");
    return new Count(
        sent.path("bytes").asLong(),
        sent.path("packets").asLong(),
        counter(listing, "datagrams").path("packets").asLong(),
        resentPackets());
  }

  private static JsonNode counter(JsonNode listing, String name) {
    return listing.findValues("counter").stream()
        .filter(counter -> counter.path("name").asText().equals(name))
        .findFirst()
        .orElseThrow();
  }

  /** The file has a line of names and then a line of values for each protocol. */
  private static long resentPackets() throws IOException {
    List<List<String>> tcp =
        Files.readAllLines(Path.of("/proc/net/snmp")).stream()
            .filter(line -> line.startsWith("Tcp:"))
            .map(line -> List.of(line.split(" ")))
            .toList();
    return Long.parseLong(tcp.get(1).get(tcp.get(0).indexOf("RetransSegs")));
  }
}
