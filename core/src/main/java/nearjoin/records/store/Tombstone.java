package nearjoin.records.store;

import java.util.Arrays;
import nearjoin.common.codec.ByteWriter;

/**
 * A deletion that ends no version: its id had no record, or compaction has dropped that. It keeps a
 * create that was given up from landing after it. Its text is a hash in place of the id, so it
 * leaves an erasure nothing to blank.
 */
final class Tombstone {
  /** Compaction keeps so many of the last deletions, in about 1 MB of log and 4 MB of heap. */
  static final int KEPT = 60_000;

  private Tombstone() {}

  static Block.Entry entry(long sequence, int idHash) {
    return new Block.Entry(sequence, 0, Block.Kind.DELETION, idHash, WriteGuard.NO_SOURCE);
  }

  /** What compaction keeps of any deletion's text. */
  static Version of(Version deletion) {
    return deletion.id().isEmpty() ? deletion : of(deletion.sequence(), deletion.id());
  }

  static Version of(long sequence, String id) {
    return new Version(sequence, "", hashOf(id));
  }

  static boolean is(Block.Entry entry) {
    return entry.kind() == Block.Kind.DELETION && entry.target() == 0;
  }

  /** That of an erased record has only its entry's shorter hash, which the caller has matched. */
  static boolean names(Version tombstone, String id) {
    return tombstone.fields().length == 0 || Arrays.equals(tombstone.fields(), hashOf(id));
  }

  private static byte[] hashOf(String id) {
    return new ByteWriter().fixed(Positions.hash(id), Long.BYTES).toBytes();
  }
}
