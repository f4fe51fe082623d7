package nearjoin.suggest;

import java.util.List;
import nearjoin.audit.Audits;
import nearjoin.records.roles.ColumnMaps;
import nearjoin.suggest.columns.RecordKind;
import nearjoin.trial.Label;
import org.jspecify.annotations.Nullable;

/**
 * What to suggest rules for.
 *
 * @param sample how many probes to draw
 * @param questions how many pairs to name that would be worth a label
 * @param inForce the cluster's maps, if it has any. An office that is away or empty keeps its own
 * @param revision of the tokeniser, which all offices must know
 */
public record SuggestionSpec(
    RecordKind kind,
    List<Label> labels,
    int questions,
    int sample,
    long seed,
    List<String> offices,
    @Nullable ColumnMaps inForce,
    int revision) {
  public static final int USUAL_SAMPLE = 5000;

  public SuggestionSpec {
    Audits.requireValidSample(sample);
  }
}
