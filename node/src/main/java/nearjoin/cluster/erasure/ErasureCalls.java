package nearjoin.cluster.erasure;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.common.disk.DiskErrors;
import nearjoin.records.store.Position;
import org.jspecify.annotations.Nullable;

/** What the voter that drives an erasure asks of other nodes. Each call is safe to repeat. */
public final class ErasureCalls {
  private static final String PHASE = "erasures";

  /** How far the office has written. */
  public static final Call<Nothing, Position> LAST_WRITE =
      new Call<>(180, PHASE, Nothing.class, Position.class);

  /** Has the record's office delete the id, unless it was written later. */
  public static final Call<DeleteUpTo, Deletion> DELETE_UP_TO =
      new Call<>(181, PHASE, DeleteUpTo.class, Deletion.class);

  /** Has the record's office rewrite its store and mirror, and drop its working files. */
  public static final Call<Deletion, SetAside> ERASE =
      new Call<>(17, PHASE, Deletion.class, SetAside.class);

  /** Has a member drop what the join holds of the named office. */
  public static final Call<String, Nothing> FORGET =
      new Call<>(18, PHASE, String.class, Nothing.class);

  /** Since cluster version 4. See {@link nearjoin.join.Join#promotionMark}. */
  public static final Call<Nothing, Long> PROMOTION_MARK =
      new Call<>(178, PHASE, Nothing.class, Long.class);

  /** Has a voter delete the files that the run log, from this index on, no longer names. */
  static final Call<Long, SetAside> SWEEP = new Call<>(19, PHASE, Long.class, SetAside.class);

  /** Has a voter drop its run log's entries up to this index. */
  static final Call<Long, Nothing> DROP_ENTRIES = new Call<>(158, PHASE, Long.class, Nothing.class);

  /** Asks a node for its old files, and changes nothing. */
  public static final Call<Nothing, SetAside> OLD_FILES =
      new Call<>(166, PHASE, Nothing.class, SetAside.class);

  /** Asks an office that is no voter what it has kept from a time as one. */
  public static final Call<Nothing, SetAside> FORMER_FILES =
      new Call<>(159, PHASE, Nothing.class, SetAside.class);

  private ErasureCalls() {}

  /** An id, and the last write that its deletion may undo. */
  public record DeleteUpTo(@JsonProperty("id") String id, @JsonProperty("upTo") Position upTo) {}

  /**
   * A record that is deleted.
   *
   * @param sequence that of the deletion. A later write under the id is a new record
   * @param versions how many of its versions the store still holds
   * @param horizon the store may have dropped versions up to this write. Null from older offices
   */
  public record Deletion(
      @JsonProperty("id") String id,
      @JsonProperty("sequence") long sequence,
      @JsonProperty("versions") long versions,
      @JsonProperty("horizon") @Nullable Long horizon) {}

  /** Folders of old files that only an operator may delete, and that may hold the record. */
  public record SetAside(@JsonProperty("folders") List<String> folders) {
    private static final String NAMES = "{set-aside*,run-log.*-*}";

    public static SetAside in(Path... parents) {
      return matching(NAMES, parents);
    }

    /** A voter's own folders too, which a former one no longer changes. */
    public static SetAside ofFormerVoter(Path data) {
      return matching("{run-log,run-log.*-*,results,verdicts,entities}", data);
    }

    private static SetAside matching(String names, Path... parents) {
      List<String> found = new ArrayList<>();
      for (Path parent : Stream.of(parents).filter(Files::isDirectory).toList()) {
        try (DirectoryStream<Path> folders = Files.newDirectoryStream(parent, names)) {
          folders.forEach(folder -> found.add(folder.toString()));
        } catch (IOException e) {
          throw DiskErrors.cannotRead(parent, e);
        }
      }
      return new SetAside(found);
    }
  }
}
