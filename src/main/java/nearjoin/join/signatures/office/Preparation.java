package nearjoin.join.signatures.office;

import java.lang.System.Logger.Level;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.messages.LoggedCutoff;
import nearjoin.join.signatures.messages.PrepareRequest;
import nearjoin.join.signatures.messages.SampleRequest;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.records.roles.ColumnMap;
import nearjoin.records.store.Position;
import nearjoin.records.store.Snapshot;
import org.jspecify.annotations.Nullable;

/** Brings an office's state up to the cuts that a leader names. */
record Preparation(SignatureContext node, ManifestFolder files, Plan plan, PrepareRequest request) {
  private static final System.Logger LOG = System.getLogger(Preparation.class.getName());

  /** What a damaged file, or a store that has gone another way, does to the work on old state. */
  private static final Set<ErrorCode> SPOILT =
      Set.of(
          ErrorCode.DAMAGED,
          ErrorCode.STATE_LOST,
          ErrorCode.RECORDS_LOST,
          ErrorCode.LEDGER_MISMATCH);

  OfficeState from(@Nullable OfficeState old) {
    // A store that lacks the logged cuts is no reason to give up the state.
    request.cuts().forEach(cut -> node.snapshots().at(cut.position()));
    long settings = digestOfSettings();
    if (old != null && old.lineage().settings() == settings && old.lineage().leadsTo(request)) {
      try {
        OfficeState kept = old.rebased(request.baseRun(), files);
        // Owners may ask about any of these cuts. Restored voters can name one that is dropped.
        kept.lineage().entries().forEach(it -> node.snapshots().at(it.cut().position()));
        return advance(kept);
      } catch (NearjoinException e) {
        if (!SPOILT.contains(e.code())) {
          throw e;
        }
        LOG.log(Level.WARNING, "{0} All signatures are made again.", e.getMessage());
      }
    }
    Lineage fresh = Lineage.begin(settings, request.baseRun(), request.cuts().getFirst(), files);
    return advance(new OfficeState(fresh, plan.digest(), Map.of()));
  }

  /** Another map gives the same versions other tokens, so it begins a new lineage. */
  private long digestOfSettings() {
    long shared = SampleRequest.digestOf(plan.settings());
    ColumnMap map = request.map();
    return map == null
        ? shared
        : Hashes.digest(map.write(new ByteWriter().number(shared)).toBytes());
  }

  private OfficeState advance(OfficeState state) {
    Lineage lineage = state.lineage();
    int known = lineage.entries().size();
    for (LoggedCutoff cut : request.cuts()) {
      LoggedCutoff last = lineage.entries().getLast().cut();
      if (cut.run() > last.run() && !cut.position().equals(last.position())) {
        lineage = new Rewrites(node.snapshots(), plan.settings(), files).advance(lineage, cut);
      }
    }
    Map<Integer, Chain> chains =
        new TreeMap<>(state.planDigest() == plan.digest() ? state.chains() : Map.of());
    Map<Integer, Chain> begun = new TreeMap<>();
    IntStream.range(0, plan.cells())
        .filter(cell -> !chains.containsKey(cell))
        .forEach(cell -> begun.put(cell, Chain.begin(files)));
    extend(chains, lineage, known);
    extend(begun, lineage, 0);
    chains.putAll(begun);
    return new OfficeState(lineage, plan.digest(), chains);
  }

  private void extend(Map<Integer, Chain> chains, Lineage lineage, int firstEntry) {
    for (int i = firstEntry; i < lineage.entries().size() && !chains.isEmpty(); i++) {
      Lineage.Entry entry = lineage.entries().get(i);
      Position now = entry.cut().position();
      Snapshot records = node.snapshots().at(now);
      Aliases aliases = lineage.aliases(files);
      BatchWriter batches = new BatchWriter(plan, files, chains, entry.run());
      long live;
      if (i == 0) {
        live = batches.addBirths(records, 0, _ -> true, aliases);
      } else {
        Position before = lineage.entries().get(i - 1).cut().position();
        Lineage.Deaths deaths = Lineage.deaths(entry, files);
        batches.addDeaths(deaths.names());
        long births =
            batches.addBirths(records, before.sequence(), it -> !aliases.contains(it), aliases);
        live = before.records() - deaths.count() + births;
      }
      requireAll(live, now);
    }
  }

  /** The store counts its records by itself, so a version that no batch covers cannot go unseen. */
  private static void requireAll(long covered, Position cut) {
    if (covered != cut.records()) {
      throw new NearjoinException(
          ErrorCode.LEDGER_MISMATCH,
          "The batches cover %d records, and the store has %d.".formatted(covered, cut.records()));
    }
  }
}
