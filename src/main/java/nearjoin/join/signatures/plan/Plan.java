package nearjoin.join.signatures.plan;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.Tokeniser;

/** The cells, their proposed owners and the order of tokens. Immutable. */
public final class Plan {
  private final MatchSettings settings;
  private final long records;
  private final List<String> owners;
  private final long digest;

  Plan(MatchSettings settings, long records, List<String> owners) {
    this.settings = settings;
    this.records = records;
    this.owners = owners;
    this.digest = Hashes.digest(new ByteWriter().text(Tokeniser.version()).raw(encode()).toBytes());
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().number(settings.threshold().p());
    out.number(settings.threshold().q()).text(settings.tokeniser());
    return out.list(settings.fields(), out::text).number(records).list(owners, out::text).toBytes();
  }

  public static Plan decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    Threshold threshold = new Threshold(in.smallNumber(), in.smallNumber());
    MatchSettings settings = new MatchSettings(threshold, in.text(), in.list(in::text));
    return new Plan(settings, in.number(), in.list(in::text));
  }

  public long digest() {
    return digest;
  }

  public MatchSettings settings() {
    return settings;
  }

  public long records() {
    return records;
  }

  public int cells() {
    return owners.size();
  }

  public double share(int cell) {
    return 1.0 / cells();
  }

  public String owner(int cell) {
    return owners.get(cell);
  }

  public int steps() {
    return 3;
  }

  public int crowdLimit(int step) {
    return 4;
  }

  public Signer signer() {
    return new Signer(this);
  }
}
