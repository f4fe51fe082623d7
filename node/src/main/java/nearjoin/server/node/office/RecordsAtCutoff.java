package nearjoin.server.node.office;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import nearjoin.cluster.log.Call;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;
import nearjoin.records.store.Snapshot;
import nearjoin.records.store.Snapshots;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.Fields;
import org.jspecify.annotations.Nullable;

/**
 * A voter's request for some records of an office, as a run saw them.
 *
 * @param cutoff null for the records as they are now
 * @param onlyFields null for whole records. Otherwise only these fields cross the link, under these
 *     names, whatever their letter case at home
 */
public record RecordsAtCutoff(
    @JsonProperty("ids") List<String> ids,
    @JsonProperty("cutoff") @Nullable Position cutoff,
    @JsonProperty("onlyFields") @Nullable List<String> onlyFields) {
  static final Call<RecordsAtCutoff, Found> CALL =
      new Call<>(39, "review", RecordsAtCutoff.class, Found.class);

  /** So that a slow link carries an answer within a call's patience. */
  private static final int BYTES_IN_AN_ANSWER = 256 << 10;

  private static final int IDS_IN_A_REQUEST = 2000;

  /** The records that existed, of the first {@code answered} ids. */
  public record Found(
      @JsonProperty("answered") int answered, @JsonProperty("versions") List<Version> versions) {}

  public List<Version> ask(Transport transport, String office, Duration patience)
      throws InterruptedException {
    List<Version> versions = new ArrayList<>();
    for (int from = 0; from < ids.size(); ) {
      Found found = part(from, ids.size()).askOnce(transport, office, patience);
      versions.addAll(found.versions);
      from += found.answered;
    }
    return versions;
  }

  public Found askOnce(Transport transport, String office, Duration patience)
      throws InterruptedException {
    return CALL.ask(transport, office, part(0, Math.min(ids.size(), IDS_IN_A_REQUEST)), patience);
  }

  private RecordsAtCutoff part(int from, int to) {
    return new RecordsAtCutoff(ids.subList(from, to), cutoff, onlyFields);
  }

  Found answer(String office, RecordStore store) {
    Snapshot snapshot = snapshotOf(office, store, cutoff == null ? store.position() : cutoff);
    List<Version> versions = new ArrayList<>();
    int answered = 0;
    for (long bytes = 0; answered < ids.size() && bytes < BYTES_IN_AN_ANSWER; answered++) {
      Optional<Version> version = snapshot.get(ids.get(answered)).map(this::narrowed);
      version.ifPresent(versions::add);
      bytes += version.map(it -> it.fields().length).orElse(0);
    }
    return new Found(answered, versions);
  }

  /** Throws {@code NOT_FOUND} if the store no longer reaches back to the cutoff. */
  public static Snapshot snapshotOf(String office, Snapshots store, Position cutoff) {
    try {
      return store.at(cutoff);
    } catch (NearjoinException e) {
      boolean gone = e.code() == ErrorCode.STATE_LOST || e.code() == ErrorCode.RECORDS_LOST;
      throw gone
          ? new NearjoinException(
              ErrorCode.NOT_FOUND, office + " no longer keeps its records as of that cutoff.")
          : e;
    }
  }

  private Version narrowed(Version whole) {
    if (onlyFields == null) {
      return whole;
    }
    Map<String, List<String>> chosen = new LinkedHashMap<>();
    Map<String, List<String>> all = Fields.valuesByField(whole.fields());
    for (String wanted : onlyFields) {
      all.forEach(
          (name, values) -> {
            if (name.equalsIgnoreCase(wanted)) {
              chosen.computeIfAbsent(wanted, _ -> new ArrayList<>()).addAll(values);
            }
          });
    }
    return new Version(whole.sequence(), whole.id(), Json.bytes(chosen));
  }
}
