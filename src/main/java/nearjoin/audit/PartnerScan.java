package nearjoin.audit;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.TokenSet;

/** Compares an office's records, one by one, with every probe. For one thread. */
public final class PartnerScan {
  private final ScanRequest request;
  private final OverlapCounter counter;
  private final int[] sizes;
  private final Partners[] found;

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
    int[] overlaps = counter.overlapsWith(request.scope().hashes(tokens));
    PartnerDigests digests = null;
    for (int probe = 0; probe < sizes.length; probe++) {
      int union = sizes[probe] + tokens.size() - overlaps[probe];
      if (threshold.isMetBy(overlaps[probe], union)) {
        digests = digests == null ? new PartnerDigests(id) : digests;
        digests.addTo(found[probe], overlaps[probe], union);
      }
    }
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
