package nearjoin.client.ingest;

import com.carrotsearch.hppc.LongIntHashMap;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.util.concurrent.atomic.LongAdder;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.ValidRecord;

/** The first pass over an office's files. It counts, and finds faults and repeated ids. */
final class FileCheck implements OfficeInput.Listener {
  private final OfficeInput input;
  private final DateColumns dates;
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
  private boolean keptOwnIds;

  /** What the pass found. */
  record Result(
      long records,
      long deletions,
      Findings faults,
      Findings notes,
      ValueSurvey survey,
      boolean keptOwnIds) {}

  private FileCheck(OfficeInput input, LongAdder progress) {
    this.input = input;
    options = input.options();
    dates = new DateColumns(options.rows().cells());
    this.progress = progress;
  }

  static Result of(OfficeInput input, LongAdder progress) throws IOException, InterruptedException {
    FileCheck check = new FileCheck(input, progress);
    input.visit(check);
    return new Result(
        check.records, check.deletions, check.faults, check.notes, check.survey, check.keptOwnIds);
  }

  @Override
  public void record(ValidRecord record, long line) {
    records++;
    survey.add(record);
    progress.increment();
    dates.add(record, line).forEach(fault -> faults.add(place(line) + fault));
    long hash = Hashing.komihash5_0().hashCharsToLong(record.id());
    if (!firstLines.putIfAbsent(hash, (int) line)) {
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

  private String place(long line) {
    return input.files().getFirst().path() + ":" + line + ": ";
  }
}
