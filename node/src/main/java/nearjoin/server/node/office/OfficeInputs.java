package nearjoin.server.node.office;

import java.util.List;
import java.util.Objects;
import nearjoin.cluster.log.Release;
import nearjoin.common.disk.SealedFile;
import nearjoin.records.sources.ColumnWatch;
import nearjoin.records.sources.InputReport;
import nearjoin.records.sources.SourceRegister;
import nearjoin.records.sources.TokenCensus;
import nearjoin.records.sources.UnreadColumn;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.server.node.context.NodeContext;
import org.jspecify.annotations.Nullable;

/** What an office tells a run about its records, besides their position. */
public record OfficeInputs(SourceRegister sources, TokenCensus census, ColumnWatch columns) {
  public static OfficeInputs open(NodeContext context, RecordStore store) {
    var sources = context.onBothDisks(SourceRegister.FILE_NAME, SourceRegister.FORMAT);
    var counts =
        new SealedFile(context.disk(), context.data().resolve("token-census"), TokenCensus.FORMAT);
    TokenCensus census = new TokenCensus(counts, context.stamp(), store);
    return new OfficeInputs(
        new SourceRegister(sources, context.stamp(), context.clock(), store, census::countAhead),
        census,
        new ColumnWatch(
            new SealedFile(
                context.disk(), context.data().resolve("column-census"), ColumnWatch.CENSUS_FORMAT),
            context.onBothDisks("column-norms", ColumnWatch.FORMAT),
            context.stamp(),
            store));
  }

  /** Null if there is nothing to tell. Null settings are the default ones. */
  @Nullable InputReport reportAt(
      long run, Position cutoff, @Nullable MatchSettings settings, int clusterVersion) {
    MatchSettings match = Objects.requireNonNullElse(settings, MatchSettings.DEFAULT);
    List<UnreadColumn> unread = columns.atCutoff(run, cutoff, match);
    InputReport report =
        census
            .at(cutoff, match, sources.readAtMillis())
            .with(clusterVersion >= Release.FIFTH_VERSION ? unread : List.of());
    return report.saysNothing() ? null : report;
  }
}
