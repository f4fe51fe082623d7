package nearjoin.audit;

import com.carrotsearch.hppc.LongLongHashMap;

/**
 * The digests of one record as a partner. In a huge cluster it is that of hundreds of sampled
 * records, at a few scores, and a digest takes far longer than the comparison that finds a pair.
 */
final class PartnerDigests {
  private final String id;
  private final LongLongHashMap byScore = new LongLongHashMap();

  PartnerDigests(String id) {
    this.id = id;
  }

  void addTo(Partners partners, int overlap, int union) {
    Partners.Partner partner = new Partners.Partner(id, overlap, union);
    long score = (long) overlap << Integer.SIZE | union;
    if (!byScore.containsKey(score)) {
      byScore.put(score, partner.digest());
    }
    partners.add(partner, byScore.get(score));
  }
}
