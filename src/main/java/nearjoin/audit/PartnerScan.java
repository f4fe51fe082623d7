package nearjoin.audit;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.TokenSet;

/** Compares an office's records, one by one, with every probe. For one thread. */
public final class PartnerScan {
  private final ScanRequest request;
  private final OverlapCounter counter;
  private final int[] sizes;
  private final Map<Integer, Partners> found = new TreeMap<>();

  public PartnerScan(ScanRequest request) {
    this.request = request;
    counter = new OverlapCounter(request.probes());
    sizes = request.probes().records().stream().mapToInt(probe -> probe.length).toArray();
  }

  public void add(String id, TokenSet tokens) {
    if (tokens.size() == 0) {
      return;
    }
    Threshold threshold = request.scope().settings().threshold();
    int[] overlaps = counter.overlapsWith(request.scope().hashes(tokens));
    for (int probe = 0; probe < sizes.length; probe++) {
      int union = sizes[probe] + tokens.size() - overlaps[probe];
      if (threshold.isMetBy(overlaps[probe], union)) {
        var partner = new Partners.Partner(id, overlaps[probe], union);
        found.computeIfAbsent(probe, _ -> new Partners()).add(partner);
      }
    }
  }

  public ScanAnswer finish(long recordsScanned) {
    Arrays.stream(request.ownProbes()).forEach(probe -> found.remove((int) probe));
    return new ScanAnswer(recordsScanned, found);
  }
}
