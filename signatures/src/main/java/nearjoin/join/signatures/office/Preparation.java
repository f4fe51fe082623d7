package nearjoin.join.signatures.office;

import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.messages.LoggedCutoff;
import nearjoin.join.signatures.messages.PrepareRequest;
import nearjoin.join.signatures.messages.SampleRequest;
import nearjoin.join.signatures.plan.MovedWords;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.records.roles.ColumnMap;
import org.jspecify.annotations.Nullable;

/**
 * Brings an office's state up to the cuts that a leader names.
 *
 * @param orders by the run of each of those cuts
 */
record Preparation(
    SignatureContext node,
    ManifestFolder files,
    Plan plan,
    PrepareRequest request,
    SortedMap<Long, MovedWords> orders,
    GrowingChains growing) {
  private static final System.Logger LOG = System.getLogger(Preparation.class.getName());

  /** What a damaged file, or a store that has gone another way, does to the work on old state. */
  private static final Set<ErrorCode> SPOILT =
      Set.of(
          ErrorCode.DAMAGED,
          ErrorCode.STATE_LOST,
          ErrorCode.RECORDS_LOST,
          ErrorCode.LEDGER_MISMATCH);

  /** The index is built again once it has this many records for each that is alive. */
  private static final double MOST_INDEXED = 1.5;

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
    return advance(OfficeState.unsigned(fresh, plan.digest()));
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
    for (LoggedCutoff cut : request.cuts()) {
      LoggedCutoff last = lineage.entries().getLast().cut();
      if (cut.run() > last.run() && !cut.position().equals(last.position())) {
        lineage = new Rewrites(node.snapshots(), plan.settings(), files).advance(lineage, cut);
      }
    }
    try {
      return sign(state, lineage);
    } catch (WordIndex.UnreadableException e) {
      LOG.log(Level.WARNING, "{0} It is built again.", e.getMessage());
      return sign(state.withoutIndex(), lineage);
    }
  }

  private OfficeState sign(OfficeState state, Lineage lineage) {
    return historyAfter(state, lineage)
        .map(history -> extendChains(state, lineage, history))
        .orElseGet(() -> signAll(lineage));
  }

  /** Empty unless the state has chains that can go on to these cuts and orders. */
  private Optional<OrderHistory> historyAfter(OfficeState state, Lineage lineage) {
    List<Lineage.Entry> signed = state.lineage().entries();
    boolean goesOn =
        state.planDigest() == plan.digest()
            && !state.chains().isEmpty()
            && lineage.entries().stream()
                .skip(signed.size())
                .allMatch(entry -> entry.run() >= state.orders().lastRun());
    return goesOn ? state.orders().leadingTo(orders, signed.getLast().run()) : Optional.empty();
  }

  private OfficeState signAll(Lineage lineage) {
    OrderHistory history =
        OrderHistory.of(orders.firstEntry().getValue()).leadingTo(orders, 0).orElseThrow();
    return withAllChains(extension(lineage, WordIndex.Saved.EMPTY), new TreeMap<>(), history);
  }

  private OfficeState extendChains(OfficeState state, Lineage lineage, OrderHistory history) {
    ChainExtension extension = extension(lineage, indexOf(state));
    Map<Integer, Chain> chains = new TreeMap<>(state.chains());
    OrderHistory placed =
        extension.after(
            state.lineage().entries().size(), state.orders().changes().size(), chains, history);
    return withAllChains(extension, chains, placed);
  }

  /** Begins a chain for each cell that has none. */
  private OfficeState withAllChains(
      ChainExtension extension, Map<Integer, Chain> chains, OrderHistory history) {
    Map<Integer, Chain> begun = new TreeMap<>();
    IntStream.range(0, plan.cells())
        .filter(cell -> !chains.containsKey(cell))
        .forEach(cell -> begun.put(cell, Chain.begin(files)));
    OrderHistory placed = begun.isEmpty() ? history : extension.fromStart(begun, history);
    chains.putAll(begun);
    return new OfficeState(
        extension.lineage(), plan.digest(), chains, placed, extension.index().save());
  }

  private WordIndex.Saved indexOf(OfficeState state) {
    WordIndex.Saved kept = state.index();
    long alive = state.lineage().entries().getLast().cut().position().records();
    if (kept != null && (double) kept.records() <= MOST_INDEXED * (double) alive) {
      return kept;
    }
    ChainExtension reading = extension(state.lineage(), WordIndex.Saved.EMPTY);
    var _ = reading.fromStart(new TreeMap<>(), OrderHistory.of(MovedWords.NONE));
    return reading.index().save();
  }

  private ChainExtension extension(Lineage lineage, WordIndex.Saved index) {
    return new ChainExtension(
        node.snapshots(),
        files,
        plan,
        lineage,
        new WordIndex(node.disk(), files.path(), index),
        growing);
  }
}
