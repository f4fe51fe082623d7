package nearjoin.server.api.records;

import java.util.HexFormat;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;
import nearjoin.records.store.WriteGuard;
import nearjoin.server.api.http.Request;

/**
 * An office's position as one word, which a client sends back to say what it has seen. A sequence
 * number alone would not do: after a rollback, it is given out again.
 *
 * @param lastTouch the last write without a number that the client has seen
 * @param lookedAt the sequence number of that time. The answer to a write leaves these two
 * @param touchAtPosition the last such write when the position was renewed
 */
record Mark(Position position, long lastTouch, long lookedAt, long touchAtPosition) {
  static final String HISTORY_IS_GONE =
      "The office no longer keeps its history from when this began. Start again.";

  private static final String WENT_BACK =
      "The office has gone back to an older state since this began, and may lack what was saved. Start again.";

  static Mark of(RecordStore store) {
    Position now = store.position();
    long touch = store.lastTouch();
    return new Mark(now, touch, now.sequence(), touch);
  }

  Mark renewedIn(RecordStore store) {
    return new Mark(store.position(), lastTouch, lookedAt, store.lastTouch());
  }

  String text() {
    return HexFormat.of()
        .formatHex(
            position
                .write(new ByteWriter())
                .number(lastTouch)
                .number(lookedAt)
                .number(touchAtPosition)
                .toBytes());
  }

  /** For a write with this {@code after}, which vouches for the touches before that write too. */
  long seenTouch(long after) {
    return after > lookedAt
        ? Math.max(touchAtPosition, WriteGuard.touchesUpTo(after - 1))
        : lastTouch;
  }

  /** Throws unless the store's history passes through the mark. */
  static void requireIn(RecordStore store, String mark) {
    Mark seen = parse(mark);
    try {
      store.requireHistory(seen.position);
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.STATE_LOST) {
        throw new NearjoinException(ErrorCode.RECORDS_LOST, HISTORY_IS_GONE, e);
      } else if (e.code() != ErrorCode.RECORDS_LOST) {
        throw e;
      }
      throw new NearjoinException(ErrorCode.RECORDS_LOST, WENT_BACK, e);
    }
    if (seen.touchAtPosition > store.lastTouch()) {
      throw new NearjoinException(ErrorCode.RECORDS_LOST, WENT_BACK);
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

  /** Earlier releases gave only the position. */
  static Mark parse(String mark) {
    try {
      ByteReader in = new ByteReader(HexFormat.of().parseHex(mark));
      Position position = Position.read(in);
      return in.remaining() == 0
          ? new Mark(position, 0, position.sequence(), 0)
          : new Mark(position, in.number(), in.number(), in.number());
    } catch (IllegalArgumentException | NearjoinException e) {
      throw Request.badInput("'mark' is not one that an office gave.");
    }
  }
}
