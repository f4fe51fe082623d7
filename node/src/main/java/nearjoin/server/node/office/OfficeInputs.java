package nearjoin.server.node.office;

import java.util.Objects;
import nearjoin.common.disk.SealedFile;
import nearjoin.records.sources.InputReport;
import nearjoin.records.sources.SourceRegister;
import nearjoin.records.sources.TokenCensus;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.server.node.context.NodeContext;
import org.jspecify.annotations.Nullable;

/** What an office tells a run about its records, besides their position. */
public record OfficeInputs(SourceRegister sources, TokenCensus census) {
  public static OfficeInputs open(NodeContext context, RecordStore store) {
    var sources = context.onBothDisks(SourceRegister.FILE_NAME, SourceRegister.FORMAT);
    var counts =
        new SealedFile(context.disk(), context.data().resolve("token-census"), TokenCensus.FORMAT);
    TokenCensus census = new TokenCensus(counts, context.stamp(), store);
    return new OfficeInputs(
        new SourceRegister(sources, context.stamp(), context.clock(), store, census::countAhead),
        census);
  }

  /** Null if there is nothing to tell. Null settings are the default ones. */
  @Nullable InputReport reportAt(Position cutoff, @Nullable MatchSettings settings) {
    InputReport report =
        census.at(
            cutoff,
            Objects.requireNonNullElse(settings, MatchSettings.DEFAULT),
            sources.readAtMillis());
    return report.saysNothing() ? null : report;
  }
}
