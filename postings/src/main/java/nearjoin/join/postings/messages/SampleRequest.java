package nearjoin.join.postings.messages;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.postings.order.Layout;
import nearjoin.join.postings.order.SettingsCode;
import nearjoin.records.tokens.MatchSettings;

/** Asks an office for one shard's share of its sample. */
public record SampleRequest(MatchSettings settings, Layout layout, OfficePlan plan, int shard) {
  public byte[] encode() {
    ByteWriter out = SettingsCode.write(new ByteWriter(), settings);
    layout.write(out);
    plan.write(out);
    return out.number(shard).toBytes();
  }

  public static SampleRequest read(ByteReader in) {
    MatchSettings settings = SettingsCode.read(in);
    Layout layout = Layout.read(in);
    return new SampleRequest(settings, layout, OfficePlan.read(in), in.below(layout.shards()));
  }
}
