package nearjoin.lab.local;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Protocol;
import nearjoin.config.Timing;
import nearjoin.net.transport.Link;
import nearjoin.net.transport.Rate;
import nearjoin.records.tokens.MatchSettings;
import org.jspecify.annotations.Nullable;

/**
 * What local cluster to make. Only the offices are needed; null asks for a default.
 *
 * <p>In a small cluster every office has an ample heap and is fit to own shards. In a large one,
 * memory goes to the voters and to some owners apart from them, and the rest run lean.
 */
public final class LocalPlan {
  private static final int MAX_OFFICES = 5000;
  private static final int SMALL_CLUSTER = 32;
  private static final int CROWDED_CLUSTER = 250;
  private static final int OWNERS = 24;
  public static final int MAX_HUBS = 64;
  static final int USUAL_HEAP_MB = 2048;
  private static final int HEAD_HEAP_MB = 16_384;

  /** From this heap on, what a lean JVM saves is not worth its speed. */
  private static final int FULL_SPEED_HEAP_MB = 512;

  private final List<String> offices;
  private List<String> hosts = List.of("127.0.0.1");
  private Protocol protocol = Protocol.SIGNATURES;
  private @Nullable Integer witnesses;
  private MatchSettings settings = MatchSettings.DEFAULT;
  private Map<String, Link> officeLinks = Map.of();
  private List<String> javaOptions = List.of();
  private Heaps heaps = new Heaps(null, null, null);
  private boolean plainWrites;
  private boolean namespaces;
  private List<String> hubs = List.of();
  private int hubSites = 1;
  private @Nullable Link link;
  private @Nullable Rate headRate;
  private @Nullable Integer basePort;
  private @Nullable Integer voters;
  private @Nullable Integer owners;
  private @Nullable Timing timeouts;

  /** Heaps in MB. In a small cluster {@code officeMb} also stands in for the other two. */
  public record Heaps(
      @Nullable Integer officeMb, @Nullable Integer ownerMb, @Nullable Integer voterMb) {}

  private LocalPlan(List<String> offices) {
    this.offices = offices;
  }

  public static LocalPlan of(Collection<String> offices) {
    checkCount(offices.size());
    checkNames(offices);
    return new LocalPlan(List.copyOf(offices));
  }

  /** Offices named as the generator names them. */
  public static LocalPlan of(int offices) {
    checkCount(offices);
    return of(
        IntStream.range(0, offices)
            .mapToObj(i -> String.format(Locale.ROOT, "office-%04d", i))
            .toList());
  }

  public List<String> offices() {
    return offices;
  }

  /** Adds nodes without records. They are the owners and, from three on, the voters. */
  public LocalPlan hubs(int count) {
    require(
        count >= 0 && count <= MAX_HUBS,
        "A local cluster has 0 to " + MAX_HUBS + " hubs; found " + count + ".");
    hubs =
        IntStream.range(0, count).mapToObj(i -> String.format(Locale.ROOT, "hub-%04d", i)).toList();
    checkNames(names());
    return this;
  }

  /** Hubs are dealt to so many sites in turn. */
  public LocalPlan hubSites(int count) {
    require(count >= 1, "Hubs are at one site or more; found " + count + ".");
    hubSites = count;
    return this;
  }

  public LocalPlan namespaces(boolean namespaces) {
    this.namespaces = namespaces;
    return this;
  }

  /** Those of offices and hubs. */
  List<String> names() {
    return Stream.concat(offices.stream(), hubs.stream()).toList();
  }

  /** Offices are dealt to the hosts in turn. */
  public LocalPlan hosts(List<String> hosts) {
    this.hosts = List.copyOf(hosts);
    return this;
  }

  public LocalPlan protocol(Protocol protocol) {
    this.protocol = protocol;
    return this;
  }

  public LocalPlan witnesses(@Nullable Integer witnesses) {
    this.witnesses = witnesses;
    return this;
  }

  public LocalPlan settings(MatchSettings settings) {
    this.settings = settings;
    return this;
  }

  public LocalPlan plainWrites(boolean plainWrites) {
    this.plainWrites = plainWrites;
    return this;
  }

  public LocalPlan link(@Nullable Link link) {
    this.link = link;
    return this;
  }

  /**
   * Gives the hubs a link of this rate. Without hubs, the first fit owner is such a central site.
   */
  public LocalPlan headLink(@Nullable Rate headRate) {
    this.headRate = headRate;
    return this;
  }

  /** Offices with links of their own. They are the last to be chosen as voters or owners. */
  public LocalPlan officeLinks(Map<String, Link> officeLinks) {
    for (String office : officeLinks.keySet()) {
      require(offices.contains(office), "A link is given for " + office + ", which is no office.");
    }
    this.officeLinks = Map.copyOf(officeLinks);
    return this;
  }

  public LocalPlan javaOptions(List<String> javaOptions) {
    this.javaOptions = List.copyOf(javaOptions);
    return this;
  }

  public LocalPlan heaps(Heaps heaps) {
    this.heaps = heaps;
    return this;
  }

  public LocalPlan basePort(@Nullable Integer basePort) {
    this.basePort = basePort;
    return this;
  }

  public LocalPlan voters(@Nullable Integer voters) {
    require(
        voters == null || (Set.of(1, 3, 5).contains(voters) && voters <= names().size()),
        "A cluster has 1, 3 or 5 voters, and no more than it has offices and hubs.");
    this.voters = voters;
    return this;
  }

  /** How many offices are fit to own shards. */
  public LocalPlan owners(@Nullable Integer owners) {
    require(
        owners == null || (owners >= 1 && owners <= offices.size()),
        "A cluster has at least one owner, and no more than it has offices.");
    this.owners = owners;
    return this;
  }

  public LocalPlan timeouts(@Nullable Timing timeouts) {
    this.timeouts = timeouts;
    return this;
  }

  @Nullable Integer witnesses() {
    return witnesses;
  }

  Protocol protocol() {
    return protocol;
  }

  boolean plainWrites() {
    return plainWrites;
  }

  MatchSettings matchSettings() {
    return settings;
  }

  @Nullable Link linkOf(LocalNode node) {
    Link own = officeLinks.containsKey(node.office()) ? officeLinks.get(node.office()) : link;
    return node.head() ? atHeadRate(own) : own;
  }

  /** Null if there is no central site. */
  private @Nullable Link atHeadRate(@Nullable Link own) {
    if (headRate == null) {
      return null;
    }
    return own == null
        ? new Link(headRate, 0, 0)
        : new Link(headRate, own.delayMs(), own.jitterMs());
  }

  Manifest manifest() {
    Ports ports =
        basePort == null ? Ports.findFree(names().size()) : Ports.from(basePort, names().size());
    return new Manifest(
        ports,
        link,
        Objects.requireNonNullElse(timeouts, defaultTimeouts()),
        javaOptions,
        nodes(),
        atHeadRate(link),
        namespaces);
  }

  /** Some file systems ignore case, so names must differ in more than that. */
  static void checkNames(Collection<String> offices) {
    Set<String> seen = new HashSet<>();
    for (String office : offices) {
      FolderLayout.checkName(office);
      require(seen.add(office.toLowerCase(Locale.ROOT)), "Two offices are named " + office + ".");
    }
  }

  private List<LocalNode> nodes() {
    int count = offices.size();
    require(
        hubs.isEmpty() || owners == null, "The hubs are the owners, so give no number of owners.");
    int allVoters = Objects.requireNonNullElse(voters, count < 3 && hubs.size() < 3 ? 1 : 3);
    int hubVoters =
        Math.max(allVoters - count, hubs.size() < 3 ? 0 : Math.min(allVoters, hubs.size()));
    int voterCount = allVoters - hubVoters;
    int ownerCount =
        hubs.isEmpty() ? Objects.requireNonNullElse(owners, isSmall() ? count : OWNERS) : 0;
    List<String> ranked =
        offices.stream().sorted(Comparator.comparing(officeLinks::containsKey)).toList();
    List<LocalNode> nodes = new ArrayList<>();
    for (int place = 0; place < count; place++) {
      boolean voter = place < voterCount;
      // Owners follow the voters, and wrap round to them only if the others are too few.
      boolean ownerFit = Math.floorMod(place - voterCount, count) < ownerCount;
      String host = hosts.get(place % hosts.size());
      boolean head = headRate != null && hubs.isEmpty() && place == voterCount % count;
      int heapMb = Math.max(heapMb(voter, ownerFit), head ? HEAD_HEAP_MB : 0);
      boolean lean = !isSmall() && !voter && !ownerFit && heapMb < FULL_SPEED_HEAP_MB;
      nodes.add(
          new LocalNode(ranked.get(place), host, place, voter, ownerFit, heapMb, lean, head, null));
    }
    for (int at = 0; at < hubs.size(); at++) {
      boolean voter = at < hubVoters;
      boolean head = headRate != null;
      int heapMb =
          Math.max(heapMb(voter, true), head && heaps.ownerMb() == null ? HEAD_HEAP_MB : 0);
      String host = hosts.get((count + at) % hosts.size());
      String site = at % hubSites == 0 ? LocalNode.FIRST_SITE : "site-" + (1 + at % hubSites);
      nodes.add(
          new LocalNode(hubs.get(at), host, count + at, voter, true, heapMb, false, head, site));
    }
    return nodes;
  }

  private int heapMb(boolean voter, boolean ownerFit) {
    int leanMb = offices.size() > CROWDED_CLUSTER ? 64 : 256;
    int officeMb = Objects.requireNonNullElse(heaps.officeMb(), isSmall() ? USUAL_HEAP_MB : leanMb);
    int ownerMb = Objects.requireNonNullElse(heaps.ownerMb(), isSmall() ? officeMb : USUAL_HEAP_MB);
    int voterMb = Objects.requireNonNullElse(heaps.voterMb(), isSmall() ? officeMb : 1536);
    int heapMb =
        voter || ownerFit ? Math.max(voter ? voterMb : 0, ownerFit ? ownerMb : 0) : officeMb;
    require(heapMb >= 32, "A heap has at least 32 MB; found " + heapMb + ".");
    return heapMb;
  }

  /**
   * Quick elections suit a trial, but must outlast a crowded machine's stalls and the link's delay.
   */
  private Timing defaultTimeouts() {
    int delayMs = link == null ? 0 : link.delayMs() + link.jitterMs();
    return isSmall()
        ? new Timing(Timing.DEFAULT.patienceMs(), 1500 + 10 * delayMs)
        : Timing.DEFAULT;
  }

  private boolean isSmall() {
    return offices.size() <= SMALL_CLUSTER;
  }

  private static void checkCount(int offices) {
    require(
        offices >= 1 && offices <= MAX_OFFICES,
        "A local cluster has 1 to " + MAX_OFFICES + " offices; found " + offices + ".");
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, otherwise);
    }
  }
}
