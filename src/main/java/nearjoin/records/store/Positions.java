package nearjoin.records.store;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Comparator;

/** How a {@link Position} moves on. */
public final class Positions {
  public static final Comparator<Position> ORDER =
      Comparator.comparingInt(Position::incarnation).thenComparingLong(Position::sequence);
  public static final Position START = new Position(0, 0, 0, 0, 0);
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private Positions() {}

  static Position after(Position before, Version write, int moreRecords, int moreDataBytes) {
    long hash =
        HASHER.hashLongLongLongToLong(
            before.runningHash(),
            HASHER.hashCharsToLong(write.id()),
            HASHER.hashBytesToLong(write.fields()));
    return new Position(
        before.incarnation(),
        write.sequence(),
        hash,
        before.records() + moreRecords,
        before.dataBytes() + moreDataBytes);
  }

  public static Position inIncarnation(Position position, int incarnation) {
    return new Position(
        incarnation,
        position.sequence(),
        position.runningHash(),
        position.records(),
        position.dataBytes());
  }

  public static boolean precedes(Position one, Position other) {
    return ORDER.compare(one, other) < 0;
  }
}
