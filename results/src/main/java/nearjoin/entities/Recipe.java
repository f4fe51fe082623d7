package nearjoin.entities;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * All that a run's {@link EntityTable} is made from. Files and results are named by their digests.
 *
 * @param issuer see {@link Serial#issuer}
 * @param before the latest table, unless there is none
 * @param base the result that this table was made for, but for erased records. Without one, all
 *     entities are looked at
 * @param decision null for {@link Decision#NO_CHANGE}
 * @param revision the serial number of the last verdict event that counts
 * @param batchBytes the heap for one batch, which sets where segments are cut
 * @param feedFrom the first run whose changes stay in the feed
 * @param departuresFirst see {@link RunHistory#departuresFirstFrom}. Null below cluster version 4
 */
public record Recipe(
    @JsonProperty("run") long run,
    @JsonProperty("issuer") long issuer,
    @JsonProperty("before") @Nullable String before,
    @JsonProperty("base") @Nullable String base,
    @JsonProperty("result") String result,
    @JsonProperty("decision") @Nullable String decision,
    @JsonProperty("revision") long revision,
    @JsonProperty("batchBytes") long batchBytes,
    @JsonProperty("feedFrom") long feedFrom,
    @JsonProperty("departuresFirst") @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable Boolean departuresFirst) {}
