package nearjoin.records.sources;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * From where {@code sync --follow} carries on. The office equals the table, but for the rows that
 * the database's log names after {@code position}, and the records written after {@code sequence}.
 *
 * @param position in the database's log, in words that only {@code sync} reads
 * @param options a digest of all that decides how rows become records
 * @param owner the source's name with its origin
 * @param mark the checkpoint is void unless the office's history passes through this
 * @param records how many records the source has, unless others have replaced or deleted some
 * @param paddings the spaces and zeros that keys lose on becoming ids, or null if they are too many
 * @param fullPassMillis when the whole table was last read, by the clock of {@code sync}
 * @param unlogged how many differences the last scheduled full pass found that the log lacked
 */
public record Checkpoint(
    @JsonProperty("position") String position,
    @JsonProperty("options") String options,
    @JsonProperty("owner") String owner,
    @JsonProperty("mark") String mark,
    @JsonProperty("sequence") long sequence,
    @JsonProperty("records") long records,
    @JsonProperty("paddings") @Nullable List<List<String>> paddings,
    @JsonProperty("full_pass_millis") long fullPassMillis,
    @JsonProperty("unlogged") long unlogged) {

  Checkpoint withoutPaddings() {
    return new Checkpoint(
        position, options, owner, mark, sequence, records, null, fullPassMillis, unlogged);
  }
}
