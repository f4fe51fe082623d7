package nearjoin.lab.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import nearjoin.client.ingest.RecordFolder;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Protocol;
import nearjoin.lab.local.LocalPlan;
import nearjoin.net.transport.Link;
import nearjoin.net.transport.Rate;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.Values;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that shape a new local cluster. */
final class PlanOptions {
  @Option(names = "--offices", paramLabel = "N", description = "Make office-0000, office-0001, ...")
  @Nullable Integer offices;

  @Option(
      names = "--offices-from",
      paramLabel = "FOLDER",
      description = "Make an office for each file stem.")
  @Nullable Path officesFrom;

  @Option(
      names = "--hubs",
      paramLabel = "N",
      description =
          "Add hub-0000, hub-0001, ...: nodes without records. They are the owners and, from three on, the voters.")
  int hubs;

  @Option(
      names = "--hub-sites",
      paramLabel = "N",
      description = "Deal the hubs to so many sites. Default: 1.")
  int hubSites = 1;

  @Option(
      names = "--threshold",
      paramLabel = "T",
      description = "The least Jaccard similarity. Default: 0.8.")
  String threshold = MatchSettings.DEFAULT.threshold().toString();

  @Option(
      names = "--tokeniser",
      paramLabel = "NAME",
      description = "words (the default) or qgram:N.")
  String tokeniser = MatchSettings.DEFAULT.tokeniser();

  @Option(
      names = "--fields",
      paramLabel = "FIELD",
      split = ",",
      description = "The fields that count. Default: all.")
  List<String> fields = List.of();

  @Option(
      names = "--values",
      paramLabel = "canonical|as-written",
      description = "Whether 18.00 is 18, and so for dates and truth values. Default: canonical.")
  String values = MatchSettings.DEFAULT.values().toString();

  @Option(
      names = "--protocol",
      paramLabel = "signatures|postings",
      description = "How pairs are found. Default: signatures.")
  String protocol = Protocol.SIGNATURES.toString();

  @Option(
      names = "--plain-writes",
      description = "Let its credential replace and delete records without a fencing token.")
  boolean plainWrites;

  @Option(
      names = "--witnesses",
      paramLabel = "N",
      description = "How many other nodes hold a write's position before it is acknowledged.")
  @Nullable Integer witnesses;

  @Option(
      names = "--link",
      paramLabel = "RATE[/DELAY[/JITTER]]",
      description = "Shape each node's link, such as 10mbit/40ms.")
  @Nullable String link;

  @Option(
      names = "--head-link",
      paramLabel = "RATE",
      description =
          "Give the hubs, or else one owner, a faster link, all cores and 16 GB, as a central site has.")
  @Nullable String headLink;

  @Option(
      names = "--office-link",
      paramLabel = "OFFICE=LINK",
      split = ",",
      description = "Give offices other links.")
  Map<String, String> officeLinks = Map.of();

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first port. Default: any free block.")
  @Nullable Integer basePort;

  @Option(
      names = "--hosts",
      paramLabel = "HOST",
      split = ",",
      description = "Deal the offices, and then the hubs, to these machines.")
  List<String> hosts = List.of();

  @Option(
      names = "--namespaces",
      description =
          "Start each node in the network namespace of its name, from scripts/office-links.")
  boolean namespaces;

  @Option(
      names = "--voters",
      paramLabel = "N",
      description = "1, 3 or 5. Default: 3, or 1 below three offices.")
  @Nullable Integer voters;

  @Option(
      names = "--owners",
      paramLabel = "N",
      description = "Offices fit to own shards. Default: all, or 24 above 32 offices.")
  @Nullable Integer owners;

  @Option(
      names = "--heap-mb",
      paramLabel = "MB",
      description = "An office's heap. Default: 2048; 256 above 32 offices; 64 above 250.")
  @Nullable Integer heapMb;

  @Option(
      names = "--owner-heap-mb",
      paramLabel = "MB",
      description = "An owner's. Above 32 offices the default is 2048.")
  @Nullable Integer ownerHeapMb;

  @Option(
      names = "--voter-heap-mb",
      paramLabel = "MB",
      description = "A voter's. Above 32 offices the default is 1536.")
  @Nullable Integer voterHeapMb;

  @Option(
      names = "--java-option",
      paramLabel = "OPTION",
      description = "For every node's JVM, as --java-option=-Xss1m.")
  List<String> javaOptions = List.of();

  boolean namesOffices() {
    return offices != null || officesFrom != null;
  }

  LocalPlan plan() throws IOException {
    Map<String, Link> links = new HashMap<>();
    officeLinks.forEach((office, text) -> links.put(office, Link.parse(text)));
    LocalPlan plan = hosts.isEmpty() ? officesAlone() : officesAlone().hosts(hosts);
    return plan.settings(
            new MatchSettings(Threshold.parse(threshold), tokeniser, fields, Values.parse(values)))
        .protocol(Protocol.parse(protocol))
        .plainWrites(plainWrites)
        .witnesses(witnesses)
        .link(link == null ? null : Link.parse(link))
        .headLink(headLink == null ? null : Rate.parse(headLink))
        .officeLinks(links)
        .hubs(hubs)
        .hubSites(hubSites)
        .namespaces(namespaces)
        .basePort(basePort)
        .voters(voters)
        .owners(owners)
        .heaps(new LocalPlan.Heaps(heapMb, ownerHeapMb, voterHeapMb))
        .javaOptions(javaOptions);
  }

  private LocalPlan officesAlone() throws IOException {
    if (offices != null && officesFrom == null) {
      return LocalPlan.of(offices);
    }
    if (officesFrom != null && offices == null) {
      return LocalPlan.of(RecordFolder.scan(officesFrom).offices().keySet());
    }
    throw new NearjoinException(
        ErrorCode.BAD_INPUT, "A new cluster needs either --offices N or --offices-from FOLDER.");
  }
}
