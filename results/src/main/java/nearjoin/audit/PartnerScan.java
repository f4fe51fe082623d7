package nearjoin.audit;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.TokenSet;
import org.jspecify.annotations.Nullable;

/** Compares an office's records, one by one, with every probe. For one thread. */
public final class PartnerScan {
  private final ScanRequest request;
  private final OverlapCounter counter;
  private final int[] sizes;
  private final Partners[] found;

  /** The present record's, made at its first match. */
  private @Nullable PartnerDigests digests;

  public PartnerScan(ScanRequest request) {
    this.request = request;
    counter = new OverlapCounter(request.probes());
    sizes = request.probes().records().stream().mapToInt(probe -> probe.length).toArray();
    found = Stream.generate(Partners::new).limit(sizes.length).toArray(Partners[]::new);
  }

  public void add(String id, TokenSet tokens) {
    if (tokens.size() == 0) {
      return;
    }
    Threshold threshold = request.scope().settings().threshold();
    // No union is smaller than the record itself.
    int least = (int) Math.ceilDiv((long) tokens.size() * threshold.p(), threshold.q());
    digests = null;
    counter.forEachSharing(
        least,
        request.scope().hashes(tokens),
        (probe, overlap) -> {
          int union = sizes[probe] + tokens.size() - overlap;
          if (threshold.isMetBy(overlap, union)) {
            digests = digests == null ? new PartnerDigests(id) : digests;
            digests.addTo(found[probe], overlap, union);
          }
        });
  }

  public ScanAnswer finish(long recordsScanned) {
    Map<Integer, Partners> byProbe = new TreeMap<>();
    IntStream.range(0, found.length)
        .filter(it -> found[it].count() > 0)
        .forEach(it -> byProbe.put(it, found[it]));
    Arrays.stream(request.ownProbes()).forEach(probe -> byProbe.remove((int) probe));
    return new ScanAnswer(recordsScanned, byProbe);
  }
}
