package nearjoin.client.ingest;

import com.carrotsearch.hppc.LongIntHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.client.ingest.files.PinnedFile;
import nearjoin.client.ingest.guards.DateColumns;
import nearjoin.client.ingest.guards.DateOrderCheck;
import nearjoin.client.ingest.guards.Findings;
import nearjoin.client.ingest.guards.NumberColumns;
import nearjoin.client.ingest.guards.PageCheck;
import nearjoin.client.ingest.guards.ValueSurvey;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.CellRules;
import nearjoin.records.rows.ChangeSink;
import nearjoin.records.rows.Columns;
import nearjoin.records.rows.LayoutReport;
import nearjoin.records.rows.NestedMembers;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.JsonBytes;
import nearjoin.records.tokens.ValidRecord;

/** The first pass over an office's files. It counts, and finds faults and repeated ids. */
final class FileCheck implements OfficeInput.Listener {
  private final OfficeInput input;
  private final DateColumns dates;
  private final NumberColumns numbers;
  private final PageCheck pages;
  private final FileOptions options;
  private final LongAdder progress;
  private final Findings faults = new Findings();
  private final Findings notes = new Findings();

  /**
   * By the id's hash, to keep 4 million ids in 100 MB. Two of those collide once in 2 million
   * files, which gives a false report and loses nothing.
   */
  private final LongIntHashMap firstLines = new LongIntHashMap();

  private final ValueSurvey survey = new ValueSurvey();
  private long records;
  private long deletions;
  private final List<String> lackingColumns = new ArrayList<>();
  private boolean keptOwnIds;
  private boolean hasControls;
  private boolean hasDatesAsWritten;
  private boolean hasDottedDates;
  private boolean linesAreRecords;

  /**
   * Of each id that the files name more than once, the number of the record that counts, or 0 if it
   * is deleted. Only that is sent, so no record is ever written twice, or written and then deleted.
   */
  private final Map<String, Long> finalRecords = new HashMap<>();

  /** Sums of hashes, so that the order of rows does not count. */
  private long recordsDigest;

  private long idsDigest;
  private long deletionsDigest;
  private long withdrawn;

  /**
   * What the pass found.
   *
   * @param ids how many different ones the records have
   * @param withdrawn how many of the deleted ids are among the records too
   * @param files those that hold any changes, in the order in which they apply
   */
  record Result(
      long records,
      long ids,
      long deletions,
      long withdrawn,
      Findings faults,
      Findings notes,
      ValueSurvey survey,
      boolean keptOwnIds,
      List<String> lackingColumns,
      List<CheckedFile> files) {
    /** Empty without records. A later file with the same ids replaces it. */
    Optional<LayoutReport> layout() {
      return files.stream()
          .filter(it -> it.input.records() != null)
          .findAny()
          .map(
              it ->
                  LayoutReport.begun(
                      "ids." + HexFormat.of().toHexDigits(it.idsDigest),
                      survey.fieldNames(),
                      it.input.options().rows()));
    }
  }

  /** One file, as an input of its own. */
  record CheckedFile(
      OfficeInput input,
      long contentDigest,
      long rowsDigest,
      long idsDigest,
      Map<String, Long> finalRecords,
      boolean linesAreRecords) {
    PinnedFile pinned() {
      return input.files().getFirst();
    }

    void read(ChangeSink sink) throws IOException, InterruptedException {
      input.read(sink, finalRecords);
    }

    void sendTo(Uploader uploader) throws IOException, InterruptedException {
      if (linesAreRecords && finalRecords.isEmpty()) {
        input.copyLinesTo(uploader);
      } else {
        read(uploader);
      }
    }
  }

  private FileCheck(OfficeInput input, LongAdder progress) {
    this.input = input;
    options = input.options();
    dates = new DateColumns(options.rows().cells());
    numbers = new NumberColumns(options.rows().cells());
    pages = new PageCheck(options.rows().id());
    this.progress = progress;
  }

  static Result of(OfficeInput input, LongAdder progress) throws IOException, InterruptedException {
    FileCheck check = new FileCheck(input, progress);
    input.visit(check);
    check.settleDates();
    if (check.hasDottedDates) {
      progress.add(-check.records - check.deletions);
      FileOptions options = input.options();
      FileOptions decided = options.with(options.rows().cells().with(CellRules.Dotted.DATES));
      Result again = of(new OfficeInput(input.records(), input.deletions(), decided), progress);
      again
          .notes()
          .add(
              input.files().getFirst().path()
                  + ": Its columns show that values such as 10.11.12 are dates, so it is read as with --dotted dates.");
      return again;
    }
    check.judgeWholeFile();
    return check.result();
  }

  @Override
  public void record(ValidRecord record, long line) {
    records++;
    survey.add(record);
    progress.increment();
    dates.add(record);
    numbers.add(record);
    pages.add(record);
    forEachDateCell(
        record,
        (_, cell) -> hasDatesAsWritten |= DateOrderCheck.isNeededFor(options.rows().cells(), cell));
    noteControls(record.fields(), line);
    long hash = RowsDigest.hashOf(record.id());
    idsDigest += hash;
    recordsDigest += RowsDigest.hashOf(hash, record);
    if (!firstLines.putIfAbsent(hash, (int) line)) {
      if (options.lastRepeatWins()) {
        finalRecords.put(record.id(), records);
      }
      String repeat =
          "%sThe id '%s' is on line %d too."
              .formatted(place(line), record.id(), firstLines.get(hash));
      if (record.id().matches(".*[0-9][.,][0-9]+E\\+[0-9]+")) {
        faults.add(repeat + " A spreadsheet has rounded the ids. Export them again, as text.");
      } else if (options.lastRepeatWins()) {
        notes.add(repeat + " The later one is kept.");
      } else if (options.rows().id().keys().size() > 1) {
        faults.add(
            repeat
                + " Each --id-column is an alternative. For a key of several columns, use --key A,B.");
      } else {
        faults.add(
            repeat
                + " If the key has several columns, name them with --key A,B. To keep only the later row, add --last-wins.");
      }
    }
  }

  @Override
  public void deletion(String id) {
    deletions++;
    long hash = RowsDigest.hashOf(id);
    deletionsDigest += hash;
    if (firstLines.containsKey(hash) && !Objects.equals(finalRecords.put(id, 0L), 0L)) {
      withdrawn++;
    }
    progress.increment();
  }

  @Override
  public void fault(NearjoinException fault) {
    faults.add(String.valueOf(fault.getMessage()));
  }

  @Override
  public void note(String note) {
    notes.add(note);
  }

  @Override
  public void keptOwnIds() {
    keptOwnIds = true;
  }

  @Override
  public void linesAreRecords() {
    linesAreRecords = true;
  }

  @Override
  public void lacks(List<String> columns) {
    lackingColumns.addAll(columns);
  }

  /** U+0080 to U+009F. No encoding that the user could name would mend a Unicode file's. */
  private void noteControls(byte[] utf8, long line) {
    for (int at = 0; at < utf8.length && !hasControls; ) {
      at = JsonBytes.indexOf((byte) 0xC2, utf8, at, utf8.length) + 1;
      if (at < utf8.length && (utf8[at] & 0xff) < 0xA0) {
        hasControls = true;
        notes.add(
            place(line)
                + "The record has the control character U+%04X, which splits its word. "
                    .formatted(utf8[at] & 0xff)
                + "Was windows-1252 taken for ISO-8859-1 before the file was written?");
      }
    }
  }

  private void forEachDateCell(ValidRecord record, BiConsumer<String, String> viewer) {
    CellRules rules = options.rows().cells();
    if (rules.dateColumns().isEmpty()) {
      return;
    }
    Map<String, List<String>> byField = new LinkedHashMap<>(Fields.valuesByField(record.fields()));
    for (String name : rules.dateColumns()) {
      if (name.contains(".") && !Columns.isAmong(name, byField.keySet())) {
        byField.put(name, NestedMembers.textsAt(record, name));
      }
    }
    byField.forEach(
        (field, cells) -> {
          if (rules.in(field).dates() != null) {
            cells.forEach(cell -> viewer.accept(field, cell));
          }
        });
  }

  private void judgeWholeFile() throws IOException {
    Consumer<String> refuse = it -> faults.add(input.files().getFirst().path() + ": " + it);
    numbers.doubt().ifPresent(refuse);
    Optional<String> doubt = pages.doubt().filter(_ -> !options.csv().allRows());
    if (doubt.isPresent() && Objects.requireNonNull(input.records()).isJson(options)) {
      refuse.accept(doubt.get());
    }
  }

  /** It takes another pass, since the saved records do not show which dates were rewritten. */
  private void settleDates() throws IOException, InterruptedException {
    Optional<String> doubt = dates.doubt();
    if (doubt.isPresent() && Objects.requireNonNull(input.records()).isJson(options)) {
      doubt = dates.doubtByPath();
    }
    doubt.ifPresent(it -> faults.add(input.files().getFirst().path() + ": " + it));
    if (!hasDatesAsWritten) {
      return;
    }
    CellRules rules = options.rows().cells();
    var order = new DateOrderCheck(rules, true);
    new OfficeInput(input.records(), null, options.with(rules.withoutDates()))
        .visit(
            new OfficeInput.Listener() {
              @Override
              public void record(ValidRecord record, long line) {
                forEachDateCell(record, (field, cell) -> order.add(record.id(), field, cell));
              }

              @Override
              public void deletion(String id) {}

              @Override
              public void fault(NearjoinException fault) {
                // Unless the file has changed, the first pass has reported it.
                if (faults.count() == 0) {
                  FileCheck.this.fault(fault);
                }
              }
            });
    hasDottedDates = order.showsDottedDates();
    String file = input.files().getFirst().path() + ": ";
    try {
      order.finish().forEach(note -> notes.add(file + note));
    } catch (NearjoinException e) {
      faults.add(file + e.getMessage());
    }
  }

  private Result result() throws IOException, InterruptedException {
    List<CheckedFile> files = new ArrayList<>();
    if (records > 0) {
      OfficeInput alone = new OfficeInput(input.records(), null, options);
      files.add(
          new CheckedFile(
              alone,
              recordsDigest,
              faults.count() > 0 ? 0 : RowsDigest.asWritten(alone, recordsDigest),
              idsDigest,
              finalRecords,
              linesAreRecords));
    }
    if (deletions > 0) {
      OfficeInput alone = new OfficeInput(null, input.deletions(), options);
      files.add(
          new CheckedFile(
              alone, deletionsDigest, deletionsDigest, deletionsDigest, Map.of(), false));
    }
    return new Result(
        records,
        firstLines.size(),
        deletions,
        withdrawn,
        faults,
        notes,
        survey,
        keptOwnIds,
        lackingColumns,
        files);
  }

  private String place(long line) {
    return input.files().getFirst().path() + ":" + line + ": ";
  }
}
