package nearjoin.audit;

import java.util.ArrayList;
import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;

/**
 * One record's partners in one office. A member of a huge cluster has thousands, so they are
 * compared by their count and a checksum, and only the first few are named.
 */
public final class Partners {
  private static final int MOST_NAMED = 4;

  public record Partner(String id, int overlap, int union) {
    void write(ByteWriter out) {
      out.text(id).number(overlap).number(union);
    }

    long digest() {
      var bytes = new ByteWriter();
      write(bytes);
      return Hashes.digest(bytes.toBytes());
    }
  }

  private final List<Partner> named = new ArrayList<>();
  private long count;
  private long checksum;

  /** Takes its {@link Partner#digest} too. */
  void add(Partner partner, long digest) {
    checksum += digest;
    if (++count <= MOST_NAMED) {
      named.add(partner);
    }
  }

  public long count() {
    return count;
  }

  boolean areAllNamed() {
    return count == named.size();
  }

  public List<Partner> named() {
    return named;
  }

  boolean agreeWith(Partners other) {
    return count == other.count && checksum == other.checksum;
  }

  void write(ByteWriter out) {
    out.number(count).fixed(checksum, Long.BYTES).list(named, partner -> partner.write(out));
  }

  static Partners read(ByteReader in) {
    var partners = new Partners();
    partners.count = in.number();
    partners.checksum = in.fixed(Long.BYTES);
    partners.named.addAll(
        in.list(() -> new Partner(in.text(), in.smallNumber(), in.smallNumber())));
    return partners;
  }
}
