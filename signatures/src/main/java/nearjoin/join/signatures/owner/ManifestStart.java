package nearjoin.join.signatures.owner;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.messages.Resent;
import nearjoin.join.signatures.plan.LengthRule;
import nearjoin.join.signatures.slices.head.Catalog;

/**
 * The first part of what a {@link CellState} commits, which is small even in a large cell.
 *
 * @param catalog present if the cell is sliced
 * @param sources without their orders, or their deaths, which come next
 */
record ManifestStart(
    List<byte[]> checkpoints, Optional<Catalog> catalog, ByteReader orders, Sources sources) {
  static ManifestStart read(ByteReader in) {
    var _ = List.of(in.number(), in.number());
    List<byte[]> checkpoints =
        Stream.generate(() -> Step.checkpointIn(in)).limit(LengthRule.STEPS).toList();
    Optional<Catalog> catalog = in.flag() ? Optional.of(Catalog.read(in)) : Optional.empty();
    ByteReader orders = new ByteReader(in.bytes());
    var _ = List.of(Resent.read(in), in.number(), in.number());
    Sources sources = new Sources();
    sources.readChains(in);
    return new ManifestStart(checkpoints, catalog, orders, sources);
  }

  /**
   * Equal on hubs that hold the same batches in the same segments. Their manifests may differ even
   * so, since each hub rewrites its own in an erasure.
   */
  long contentHash() {
    ByteWriter out = new ByteWriter();
    out.list(
        sources.all(),
        it -> out.text(it.office).number(it.lineage).number(it.head).number(it.nextId()));
    catalog.ifPresent(it -> out.list(it.names(), name -> name.write(out)));
    return Hashing.xxh3_64().hashBytesToLong(out.toBytes());
  }
}
