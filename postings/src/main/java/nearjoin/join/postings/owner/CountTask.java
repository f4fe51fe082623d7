package nearjoin.join.postings.owner;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.common.concurrent.Parallel;
import nearjoin.join.postings.messages.JoinRoutes;
import nearjoin.join.postings.messages.OfficePlan;
import nearjoin.join.postings.messages.RetryingOfficeClient;
import nearjoin.join.postings.messages.SampleRequest;
import nearjoin.join.postings.order.FrequencyTable;
import nearjoin.join.postings.order.Layout;
import nearjoin.join.postings.order.SettingsCode;
import nearjoin.records.tokens.MatchSettings;

/** The leader's instruction to count one shard's sample into a {@link FrequencyTable}. */
public record CountTask(MatchSettings settings, Layout layout, int shard, List<OfficePlan> plans) {
  public byte[] run(RetryingOfficeClient offices, ComputePool cores) throws InterruptedException {
    List<byte[]> samples =
        Parallel.map(
            plans.size(),
            office -> {
              OfficePlan plan = plans.get(office);
              byte[] request = new SampleRequest(settings, layout, plan, shard).encode();
              return offices.ask(plan.name(), JoinRoutes.SAMPLE, request);
            });
    ByteWriter table = new ByteWriter();
    cores.compute(() -> FrequencyTable.count(layout, samples)).write(table);
    return table.toBytes();
  }

  public byte[] encode() {
    ByteWriter out = SettingsCode.write(new ByteWriter(), settings);
    layout.write(out);
    return out.number(shard).list(plans, plan -> plan.write(out)).toBytes();
  }

  public static CountTask read(ByteReader in) {
    return new CountTask(
        SettingsCode.read(in),
        Layout.read(in),
        in.smallNumber(),
        in.list(() -> OfficePlan.read(in)));
  }
}
