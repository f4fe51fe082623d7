package nearjoin.client.ingest;

import static nearjoin.client.ingest.files.FileKind.extension;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.client.ingest.files.EncodedFile;
import nearjoin.client.ingest.files.FileKind;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.client.ingest.files.PinnedFile;
import nearjoin.client.ingest.json.JsonDocumentReader;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.apache.commons.io.FilenameUtils;
import org.jspecify.annotations.Nullable;

/**
 * A folder in which each file's stem names an office.
 *
 * @param others what else the folder holds, apart from hidden files
 */
public record RecordFolder(SortedMap<String, OfficeFiles> offices, List<Path> others) {
  private static final Set<String> RECORD_EXTENSIONS =
      Set.of("jsonl", "ndjson", "json", "geojson", "csv", "tsv", "xlsx", "xlsm", "parquet");
  private static final String EXPECTED =
      "OFFICE.jsonl, OFFICE.csv, OFFICE.xlsx, OFFICE.parquet or OFFICE.deletes";

  public static RecordFolder scan(Path folder) throws IOException {
    SortedMap<String, OfficeFiles> offices = new TreeMap<>();
    List<Path> others = new ArrayList<>();
    List<Path> visible = visibleFiles(folder);
    for (Path file : visible) {
      if (isJsonAside(file, visible)) {
        others.add(file);
      }
    }
    visible = visible.stream().filter(it -> !others.contains(it)).toList();
    // An export often lies beside the workbook that it was made from.
    Set<String> withText =
        visible.stream()
            .filter(it -> RECORD_EXTENSIONS.contains(extension(it)) && !isBinary(it))
            .map(RecordFolder::stem)
            .collect(Collectors.toSet());
    for (Path file : visible) {
      if (isBinary(file) && withText.contains(stem(file))) {
        others.add(file);
        continue;
      }
      OfficeFiles known = offices.getOrDefault(stem(file), OfficeFiles.NONE);
      with(known, file)
          .ifPresentOrElse(files -> offices.put(stem(file), files), () -> others.add(file));
    }
    if (offices.isEmpty()) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "%s has no file named %s%s."
              .formatted(
                  folder, EXPECTED, others.isEmpty() ? "" : ", but it has " + others.getFirst()));
    }
    return new RecordFolder(offices, List.copyOf(others));
  }

  /** One file under any name, which is the given office's, or else that of its stem. */
  public static RecordFolder ofFile(Path file, @Nullable String office) {
    if (!Files.isRegularFile(file)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          Files.isDirectory(file)
              ? file + " is a folder, and --office is for one file."
              : file + " cannot be read twice, as a load must. Save it as a file first.");
    }
    OfficeFiles files = with(OfficeFiles.NONE, file).orElse(new OfficeFiles(file, null));
    return new RecordFolder(
        new TreeMap<>(Map.of(office == null ? stem(file) : office, files)), List.of());
  }

  /** Whether workbooks or Parquet files lie among text files, and so may be mere notes. */
  public boolean isMixed() {
    return recordFiles().stream().map(RecordFolder::isBinary).distinct().count() > 1;
  }

  /** With the workbooks and Parquet files of any other names among {@link #others}. */
  public RecordFolder withBinaryFilesOnlyOf(List<String> knownOffices) {
    SortedMap<String, OfficeFiles> kept = new TreeMap<>(offices);
    List<Path> skipped = new ArrayList<>(others);
    offices.forEach(
        (name, files) -> {
          Path file = files.records();
          if (file != null
              && isBinary(file)
              && files.deletions() == null
              && !knownOffices.contains(name)) {
            kept.remove(name);
            skipped.add(file);
          }
        });
    return new RecordFolder(kept, skipped);
  }

  /**
   * Refuses a file that is named for an office but would not be read, unless it has records in
   * another.
   */
  void requireNoneLeftOut(List<String> knownOffices) {
    for (Path file : others) {
      String name = file.getFileName().toString().toLowerCase(Locale.ROOT);
      // Spark writes OFFICE.parquet as a folder of parts.
      if ((!Files.isDirectory(file)
              || RECORD_EXTENSIONS.contains(extension(file))
              || extension(file).equals("deletes"))
          && knownOffices.stream()
              .filter(office -> (name + ".").startsWith(office.toLowerCase(Locale.ROOT) + "."))
              .anyMatch(
                  office -> offices.getOrDefault(office, OfficeFiles.NONE).records() == null)) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT,
            "%s is named for an office, but only a file %s is read from a folder. Rename it, or load it or its parts one by one with --office. Nothing was saved."
                .formatted(file, EXPECTED));
      }
    }
  }

  /** An option that no file could heed would otherwise be passed over. */
  void requireUseFor(FileOptions options) {
    List<Path> files = recordFiles();
    if (options.sheet() != null
        && !files.isEmpty()
        && files.stream()
            .allMatch(
                it ->
                    RECORD_EXTENSIONS.contains(extension(it))
                        && FileKind.byName(it) != FileKind.WORKBOOK)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "--sheet is for workbooks, but no file is one. Nothing was saved.");
    }
    if (options.csv().areGiven()
        && !files.isEmpty()
        && files.stream().allMatch(it -> isJson(it) || FileKind.byName(it) == FileKind.PARQUET)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          """
          --columns, --delimiter, --quotes, --escapes, --header-line and --header-rows are for CSV, \
          but the records are JSON or Parquet. Nothing was saved.""");
    }
  }

  static boolean isJson(Path file) {
    return extension(file).contains("json");
  }

  private List<Path> recordFiles() {
    return offices.values().stream().map(OfficeFiles::records).filter(Objects::nonNull).toList();
  }

  private static boolean isBinary(Path file) {
    return FileKind.byName(file) != FileKind.TEXT;
  }

  /** A folder of records often has a manifest too. A JSON file with no ids is taken for one. */
  private static boolean isJsonAside(Path file, List<Path> all) throws IOException {
    return extension(file).equals("json")
        && Files.isRegularFile(file)
        && all.stream()
            .anyMatch(other -> isBinary(other) || extension(other).matches("jsonl|ndjson|csv|tsv"))
        && !mayHoldRecords(file);
  }

  /** A file that cannot be read may, and its office's load will say what is wrong. */
  private static boolean mayHoldRecords(Path json) throws IOException {
    try {
      return JsonDocumentReader.showsRecords(
          EncodedFile.of(new PinnedFile(json), FileOptions.DEFAULT));
    } catch (NearjoinException e) {
      return true;
    }
  }

  /** Empty if the file is of no kind that can be loaded. */
  private static Optional<OfficeFiles> with(OfficeFiles known, Path file) {
    if (!Files.isRegularFile(file)) {
      return Optional.empty();
    }
    if (RECORD_EXTENSIONS.contains(extension(file))) {
      return Optional.of(known.withRecords(file));
    }
    return extension(file).equals("deletes")
        ? Optional.of(known.withDeletions(file))
        : Optional.empty();
  }

  private static String stem(Path file) {
    return FilenameUtils.getBaseName(FileKind.unpackedName(file));
  }

  private static List<Path> visibleFiles(Path folder) throws IOException {
    if (Files.isRegularFile(folder)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, folder + " is a file. Name the folder that holds " + EXPECTED + ".");
    }
    try (Stream<Path> files = Files.list(folder)) {
      // Spreadsheets put a lock file, ~$NAME, beside a file that is open.
      return files
          .filter(file -> !file.getFileName().toString().matches("(\\.|~\\$).*"))
          .sorted()
          .toList();
    }
  }
}
