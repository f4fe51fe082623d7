package nearjoin.join.postings;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.RunControl;
import nearjoin.join.postings.messages.JoinContext;
import nearjoin.join.postings.order.FrequencyTable;
import nearjoin.join.postings.order.Layout;
import nearjoin.join.postings.order.TokenOrder;
import nearjoin.join.postings.owner.CountTask;

/** Settles a pass's token order: the base run's, or a new one that is saved and logged first. */
record Ordering(
    JoinContext node, RunInput input, RunControl control, PassPlan plan, Dispatcher dispatcher) {
  private static final String FILE = "token-order";

  TokenOrder agree() throws IOException, InterruptedException {
    PassPlan.Night night = plan.night();
    if (night != null) {
      return load(night.checkpoint().orderDigest());
    }
    String key = "order-" + plan.generation().number();
    Optional<byte[]> logged = control.decision(key);
    if (logged.isPresent()) {
      return load(new ByteReader(logged.get()).fixed(Long.BYTES));
    }
    TokenOrder order = count();
    control.saveFile(FILE, order.bytes());
    control.decide(key, new ByteWriter().fixed(order.digest(), Long.BYTES).toBytes());
    return node.orders().keep(order);
  }

  private TokenOrder load(long digest) throws IOException, InterruptedException {
    TokenOrder order = node.orders().held(digest);
    if (order != null) {
      return order;
    }
    byte[] saved =
        control
            .file(FILE)
            .orElseThrow(
                () -> new NearjoinException(ErrorCode.STATE_LOST, "No voter has the token order."));
    order = new TokenOrder(saved);
    if (order.digest() != digest) {
      // A pass that began a renewal, and was given up, has saved its own order in this one's place.
      throw new NearjoinException(ErrorCode.STATE_LOST, "The voters have another token order.");
    }
    return node.orders().keep(order);
  }

  private TokenOrder count() throws InterruptedException {
    List<String> owners = input.owners();
    Layout layout =
        Layout.plan(
            input.cutoffs().values(),
            input.settings().threshold(),
            owners.size(),
            node.tuning().recordsPerShard(),
            node.tuning().hashBits());
    List<Dispatcher.Output> tables =
        dispatcher.runAll(
            TaskKind.COUNT,
            IntStream.range(0, layout.shards())
                .mapToObj(i -> owners.get(i % owners.size()))
                .toList(),
            shard -> new CountTask(input.settings(), layout, shard, plan.offices()).encode());
    return TokenOrder.of(
        input.settings(),
        layout,
        tables.stream().map(table -> FrequencyTable.read(new ByteReader(table.bytes()))).toList());
  }
}
