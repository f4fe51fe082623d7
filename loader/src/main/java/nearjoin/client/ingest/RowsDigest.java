package nearjoin.client.ingest;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.util.List;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.CellRules;
import nearjoin.records.rows.RowOptions;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.ValidRecord;

/**
 * A sum of records' hashes, so that their order does not count. Offices keep it, so it never
 * changes.
 */
final class RowsDigest implements OfficeInput.Listener {
  private long sum;
  private boolean faulty;

  /**
   * Of the rows before any option has changed a cell or left out a column. Where they give no
   * records without those options, as with a column of bytes, the options count.
   *
   * @param asLoaded the digest under all of the input's options
   */
  static long asWritten(OfficeInput input, long asLoaded) throws IOException, InterruptedException {
    RowOptions given = input.options().rows();
    for (List<String> excluded : List.of(List.<String>of(), given.excluded())) {
      RowOptions fewer = new RowOptions(given.id(), excluded, CellRules.NONE);
      if (fewer.equals(given)) {
        break;
      }
      RowsDigest digest = new RowsDigest();
      new OfficeInput(input.records(), null, input.options().with(fewer)).visit(digest);
      if (!digest.faulty) {
        return digest.sum;
      }
    }
    return asLoaded;
  }

  static long hashOf(String id) {
    return Hashing.komihash5_0().hashCharsToLong(id);
  }

  static long hashOf(long idHash, ValidRecord record) {
    return Hashing.xxh3_64().hashLongLongToLong(idHash, Fields.digest(record.fields()));
  }

  @Override
  public void record(ValidRecord record, long line) {
    sum += hashOf(hashOf(record.id()), record);
  }

  @Override
  public void deletion(String id) {}

  @Override
  public void fault(NearjoinException fault) {
    faulty = true;
  }
}
