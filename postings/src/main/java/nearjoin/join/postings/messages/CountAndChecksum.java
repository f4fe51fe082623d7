package nearjoin.join.postings.messages;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;

/** A count and a checksum, in any order, of what one end sent or the other took in. */
public final class CountAndChecksum {
  private long count;
  private int checksum;

  public void add(long item) {
    add(item, 1);
  }

  public void add(long item, int times) {
    count += times;
    checksum += (int) Hashes.mix(item) * times;
  }

  public void add(CountAndChecksum other) {
    count += other.count;
    checksum += other.checksum;
  }

  public long count() {
    return count;
  }

  public boolean agreesWith(CountAndChecksum other) {
    return count == other.count && checksum == other.checksum;
  }

  public void write(ByteWriter out) {
    out.number(count).fixed(checksum, Integer.BYTES);
  }

  public static CountAndChecksum read(ByteReader in) {
    CountAndChecksum tally = new CountAndChecksum();
    tally.count = in.number();
    tally.checksum = (int) in.fixed(Integer.BYTES);
    return tally;
  }

  @Override
  public String toString() {
    return "%d (checksum %08x)".formatted(count, checksum);
  }
}
