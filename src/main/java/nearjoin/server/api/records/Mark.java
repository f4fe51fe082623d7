package nearjoin.server.api.records;

import java.util.HexFormat;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;
import nearjoin.server.api.http.Request;

/**
 * An office's position as one word, which a client sends back to say what it has seen. A sequence
 * number alone would not do: after a rollback, it is given out again.
 */
final class Mark {
  static final String HISTORY_IS_GONE =
      "The office no longer keeps its history from when this began. Start again.";

  private Mark() {}

  static String of(Position position) {
    return HexFormat.of().formatHex(position.write(new ByteWriter()).toBytes());
  }

  /** Throws unless the store's history passes through the mark. */
  static void requireIn(RecordStore store, String mark) {
    Position seen = parse(mark);
    try {
      store.requireHistory(seen);
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.STATE_LOST) {
        throw new NearjoinException(ErrorCode.RECORDS_LOST, HISTORY_IS_GONE, e);
      } else if (e.code() != ErrorCode.RECORDS_LOST) {
        throw e;
      }
      throw new NearjoinException(
          ErrorCode.RECORDS_LOST,
          "The office has gone back to an older state since this began, and may lack what was saved. Start again.",
          e);
    }
  }

  static boolean isIn(RecordStore store, String mark) {
    try {
      requireIn(store, mark);
      return true;
    } catch (NearjoinException e) {
      if (e.code() != ErrorCode.RECORDS_LOST) {
        throw e;
      }
      return false;
    }
  }

  private static Position parse(String mark) {
    try {
      return Position.read(new ByteReader(HexFormat.of().parseHex(mark)));
    } catch (IllegalArgumentException | NearjoinException e) {
      throw Request.badInput("'mark' is not one that an office gave.");
    }
  }
}
