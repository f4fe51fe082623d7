package nearjoin.records.store;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * One immutable version of a record, named by the sequence number of its write.
 *
 * @param fields a UTF-8 JSON object with every field but the id
 */
public record Version(
    @JsonProperty("sequence") long sequence,
    @JsonProperty("id") String id,
    @JsonProperty("fields") byte[] fields) {}
