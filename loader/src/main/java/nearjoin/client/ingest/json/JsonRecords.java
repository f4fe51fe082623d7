package nearjoin.client.ingest.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.util.RawValue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import nearjoin.client.ingest.files.EntryReader.IdSource;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.client.ingest.files.TextFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.Columns;
import nearjoin.records.rows.IdRule;
import nearjoin.records.rows.JsonText;
import nearjoin.records.rows.NestedMembers;
import nearjoin.records.rows.RowOptions;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/**
 * Makes records of one file's JSON objects, whose members are treated as a table's columns. The
 * first record settles which key the file has, as a header would, and every other must agree.
 */
final class JsonRecords {
  private static final List<String> OWN_ID = List.of(ValidRecord.ID);
  private static final int MAX_NOTES = 20;

  static final String IF_A_TABLE =
      "If it is, save its rows as a list of objects, or one a line; if it is one record, add --all-rows.";

  private final RowOptions options;

  /** Without an id, nothing shows that an object is a record and not a page of them. */
  private final boolean doubtsTables;

  /** The columns that the options name, and that may lie below the top level. */
  private final List<String> paths;

  /** Without a feature's ids, which {@link GeoJson} names. */
  private final List<String> pathsInFeatures;

  private final List<String> pathsRespelt;

  /** Last comes the records' own id, since --id-column may be meant for a folder's other files. */
  private final List<List<String>> keys;

  private final Set<String> unseenKeyParts = new ConcurrentSkipListSet<>();
  private final Set<String> unseenFields = new ConcurrentSkipListSet<>();
  private final Set<String> notes = new ConcurrentSkipListSet<>();
  private final SeenFields seen = new SeenFields();
  private @Nullable List<String> fileKey;
  private long count;
  private volatile boolean allAsWritten = true;

  JsonRecords(FileOptions fileOptions) {
    options = fileOptions.rows();
    doubtsTables = options.id().numbersRows() && !fileOptions.csv().allRows();
    paths = options.pathsTakenOut();
    List<String> ids =
        Stream.of(GeoJson.OWN_ID, GeoJson.PROPERTY_ID).filter(options.id()::names).toList();
    pathsInFeatures = paths.stream().filter(name -> !Columns.isAmong(name, ids)).toList();
    pathsRespelt = options.pathsRespelt();
    keys = Stream.concat(options.id().keys().stream(), Stream.of(OWN_ID)).toList();
    unseenFields.addAll(options.namedColumns());
  }

  /**
   * Call it in the file's order. What it returns may run on any thread.
   *
   * @param encodable whether it is known to have no lone surrogate, as decoded UTF-8 is
   */
  Supplier<ValidRecord> parserOf(String json, TextFile file, boolean encodable) {
    if (fileKey == null) {
      settleKey(json);
    }
    if (!unseenFields.isEmpty()) {
      seen.add(json);
    }
    long number = ++count;
    List<String> key = fileKey == null ? keys.getFirst() : fileKey;
    return () -> {
      String valid = file.requireValid(json);
      return parse(encodable ? valid : JsonText.encodable(valid), key, number);
    };
  }

  IdSource idSource() {
    if (fileKey == null) {
      return IdSource.UNKNOWN;
    }
    return options.id().keys().contains(fileKey) ? IdSource.NAMED_COLUMN : IdSource.OWN_ID;
  }

  /** A record may leave out an empty part of its key. If all do, the name may be mistyped. */
  Optional<NearjoinException> keyPartNeverSeen() {
    return unseenKeyParts.stream()
        .findFirst()
        .map(part -> refusal("No record has the field '%s' that --key names.".formatted(part)));
  }

  boolean areAllAsWritten() {
    return allAsWritten;
  }

  List<String> unseenFields() {
    return List.copyOf(unseenFields);
  }

  List<String> mistypedFields() {
    return unseenFields.stream()
        .filter(name -> seen.hasOneLike(name, options.namedColumns()))
        .toList();
  }

  List<String> notes() {
    List<String> all = new ArrayList<>(notes);
    if (count > 0) {
      unseenFields.forEach(name -> all.add("No record has a field '" + name + "'."));
    }
    return all;
  }

  private void settleKey(String json) {
    Map<String, Object> members = JsonText.members(json);
    try {
      if (members != null) {
        flatten(members);
        fileKey = keyOf(members.keySet()).orElse(null);
      }
    } catch (NearjoinException reportedWhenParsed) {
      return;
    }
    if (fileKey != null && fileKey.size() > 1) {
      unseenKeyParts.addAll(fileKey);
    }
  }

  private ValidRecord parse(String json, List<String> key, long number) {
    boolean plain = options.equals(RowOptions.DEFAULT);
    boolean asItIs =
        plain
            && json.contains("\"id\"")
            && !json.contains(GeoJson.FEATURE)
            && !json.contains(NestedMembers.ATTRIBUTES);
    Map<String, Object> members = asItIs ? null : JsonText.members(json);
    if (members == null) {
      return asWritten(json.getBytes(UTF_8));
    }
    boolean feature = flatten(members);
    if (plain && !feature && members.containsKey(ValidRecord.ID)) {
      return asWritten(json.getBytes(UTF_8));
    }
    noteRewritten();
    List<String> own = keyOf(members.keySet()).orElseThrow(this::noId);
    if (!own.equals(key)) {
      throw refusal(
          "The record's id would come from %s, but that of the file's first record from %s."
              .formatted(own, key));
    }
    for (String part : key) {
      if (Columns.isAmong(part, members.keySet())) {
        unseenKeyParts.remove(part);
      } else {
        members.put(part, "");
      }
    }
    // Without options, a record's own id is saved as it is, and no option may make it another.
    boolean ownId =
        !feature
            && options.id().prefix().isEmpty()
            && members.containsKey(ValidRecord.ID)
            && key.size() == 1
            && Columns.isAmong(ValidRecord.ID, key);
    ValidRecord record = toRecord(members, key, number);
    if (doubtsTables && !feature && NestedTable.mayBeIn(new String(record.fields(), UTF_8))) {
      throw refusal("The object may hold a whole table. " + IF_A_TABLE);
    }
    return ownId
            && members.get(ValidRecord.ID) instanceof String id
            && id.strip().equals(record.id())
        ? new ValidRecord(ValidRecord.checkId(id), record.fields())
        : record;
  }

  private ValidRecord asWritten(byte[] json) {
    // A proxy need only let the largest compact record through.
    if (json.length > ValidRecord.MAX_BYTES) {
      noteRewritten();
    }
    return ValidRecord.parse(json);
  }

  /** Reads first, since a write for each record would slow the other cores. */
  private void noteRewritten() {
    if (allAsWritten) {
      allAsWritten = false;
    }
  }

  /** Returns whether the object is a feature. A path may begin at it, or at its properties. */
  private boolean flatten(Map<String, Object> members) {
    boolean ofEsri = NestedMembers.isEsriFeature(members);
    boolean ofGeoJson = GeoJson.isFeature(members);
    UnaryOperator<String> place = ofEsri || ofGeoJson ? NestedMembers::withinFeature : it -> it;
    List<String> takenOut = ofGeoJson ? pathsInFeatures : paths;
    NestedMembers.takeOut(members, takenOut, options);
    List<String> notFound = respell(members, pathsRespelt, place);
    if (ofEsri) {
      NestedMembers.flattenEsriFeature(members);
    }
    boolean feature = ofEsri || GeoJson.flatten(members, options.id());
    NestedMembers.takeOut(members, takenOut, options);
    var _ = respell(members, notFound, place);
    return feature;
  }

  /** Returns the paths that lead nowhere. A member with a dot in its name is a plain column. */
  private List<String> respell(
      Map<String, Object> members, List<String> wanted, UnaryOperator<String> place) {
    List<String> notFound = new ArrayList<>();
    for (String path : wanted) {
      if (!Columns.isAmong(path, members.keySet())
          && NestedMembers.respell(members, path, options.cells().at(path, place))) {
        unseenFields.remove(path);
      } else {
        notFound.add(path);
      }
    }
    return notFound;
  }

  private ValidRecord toRecord(Map<String, Object> members, List<String> key, long number) {
    IdRule id = new IdRule(List.of(key), options.id().prefix());
    Columns columns =
        new Columns(
            List.copyOf(members.keySet()), new RowOptions(id, options.excluded(), options.cells()));
    List<Object> row = new ArrayList<>(members.values());
    columns.key().forEach(column -> row.set(column, idPart(row.get(column))));
    ValidRecord record = columns.toRecord(columns.id(row, number), row);
    if (!unseenFields.isEmpty()) {
      unseenFields.retainAll(columns.lacking());
    }
    List<String> remarks = columns.notesOnKey();
    if (!remarks.isEmpty() && notes.size() < MAX_NOTES) {
      notes.addAll(remarks);
    }
    return record;
  }

  /** The first of which the record has any part. */
  private Optional<List<String>> keyOf(Collection<String> names) {
    return keys.stream()
        .filter(key -> key.isEmpty() || key.stream().anyMatch(it -> Columns.isAmong(it, names)))
        .findFirst();
  }

  private static String idPart(Object written) {
    Object value = NestedMembers.withoutTypeWrapper(written);
    String text = JsonText.plain(value);
    if (value instanceof RawValue && !text.matches("-?[0-9]+")) {
      throw refusal(
          "An id is text or a whole number."
              + (text.startsWith("{")
                  ? " Name one within an object by its path, as in --id-column parcel.number."
                  : ""));
    }
    return text;
  }

  private NearjoinException noId() {
    return refusal(
        "The record has no field %s. Name the one that holds its id with --id-column, or if that is nested, its path, such as parcel.number."
            .formatted(options.id().wanted()));
  }

  private static NearjoinException refusal(String message) {
    return new NearjoinException(ErrorCode.BAD_INPUT, message);
  }
}
