package nearjoin.join.signatures.office;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.join.signatures.messages.CutStatement;
import nearjoin.join.signatures.messages.OfficeStatement;
import nearjoin.join.signatures.runtime.Blob;
import nearjoin.join.signatures.runtime.ManifestFolder;

/**
 * All that an office keeps for the join, as one manifest.
 *
 * @param chains by cell. Each is up to date with the lineage; a cell may have none
 */
record OfficeState(Lineage lineage, long planDigest, Map<Integer, Chain> chains) {
  OfficeState rebased(long publishedRun, ManifestFolder files) {
    if (publishedRun == lineage.baseRun()) {
      return this;
    }
    Map<Integer, Chain> shorter = new TreeMap<>(chains);
    long records = lineage.entries().getLast().cut().position().records();
    shorter.replaceAll((_, chain) -> chain.rebased(publishedRun, records, files));
    return new OfficeState(lineage.rebased(publishedRun, files), planDigest, shorter);
  }

  OfficeState withoutChain(int cell) {
    Map<Integer, Chain> others = new TreeMap<>(chains);
    others.remove(cell);
    return new OfficeState(lineage, planDigest, others);
  }

  /** Leaves out the cuts up to the one that the leader knows. */
  OfficeStatement statement(long known, ManifestFolder files) {
    List<CutStatement> cuts = new ArrayList<>();
    boolean appends = false;
    for (Lineage.Entry entry : lineage.entries()) {
      long[] heads =
          chains.values().stream().mapToLong(chain -> chain.headAt(entry.run())).toArray();
      cuts.add(
          new CutStatement(entry.run(), entry.hash(), heads, Lineage.deaths(entry, files).names()));
      if (cuts.getLast().mark() == known) {
        appends = true;
        cuts.clear();
      }
    }
    return new OfficeStatement(lineage.id(), appends, cuts);
  }

  void commit(ManifestFolder files) {
    files.commit(
        out -> {
          lineage.write(out);
          out.number(planDigest)
              .list(chains.entrySet(), it -> it.getValue().write(out.number(it.getKey())));
          chains.values().forEach(chain -> chain.places().dead().write(out));
        },
        Stream.concat(lineage.blobs(), chains.values().stream().flatMap(Chain::blobs)));
  }

  static OfficeState read(ByteReader in, ManifestFolder files) {
    OfficeState state = new OfficeState(Lineage.read(in), in.number(), new TreeMap<>());
    for (int left = in.count(); left > 0; left--) {
      state.chains.put(in.smallNumber(), Chain.read(in, files));
    }
    // A manifest of release 0.4.0 ends here.
    if (in.remaining() > 0) {
      state.chains.replaceAll((_, chain) -> chain.withDead(Blob.read(in)));
    }
    return state;
  }
}
