package nearjoin.records.store;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Comparator;
import nearjoin.records.tokens.Fields;

/** How a {@link Position} moves on. */
public final class Positions {
  public static final Comparator<Position> ORDER =
      Comparator.comparingInt(Position::incarnation).thenComparingLong(Position::sequence);
  public static final Position START = new Position(0, 0, 0, 0, 0);
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private Positions() {}

  static Position after(Position before, Version write, int moreRecords, int moreDataBytes) {
    long hash = chain(before, hash(write.id()), Fields.digest(write.fields()));
    return moved(before, write.sequence(), hash, moreRecords, moreDataBytes);
  }

  /** The same for a change that becomes the next write. */
  static Position after(Position before, Change change, int moreRecords, int moreDataBytes) {
    long hash = chain(before, change.idHash(), change.fieldsHash());
    return moved(before, before.sequence() + 1, hash, moreRecords, moreDataBytes);
  }

  static long hash(String id) {
    return HASHER.hashCharsToLong(id);
  }

  private static long chain(Position before, long idHash, long fieldsHash) {
    return HASHER.hashLongLongLongToLong(before.runningHash(), idHash, fieldsHash);
  }

  private static Position moved(
      Position before, long sequence, long hash, int moreRecords, int moreDataBytes) {
    return new Position(
        before.incarnation(),
        sequence,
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
