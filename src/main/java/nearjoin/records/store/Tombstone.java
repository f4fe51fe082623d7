package nearjoin.records.store;

import java.util.Arrays;
import nearjoin.common.codec.ByteWriter;

/**
 * The logged deletion of an id that has no record. It keeps a create that was given up from landing
 * after it. Its text is a hash in place of the id, so it leaves an erasure nothing to blank.
 */
final class Tombstone {
  private Tombstone() {}

  static Version of(long sequence, String id) {
    return new Version(sequence, "", hashOf(id));
  }

  static boolean is(Block.Entry entry) {
    return entry.kind() == Block.Kind.DELETION && entry.target() == 0;
  }

  static boolean names(Version tombstone, String id) {
    return Arrays.equals(tombstone.fields(), hashOf(id));
  }

  private static byte[] hashOf(String id) {
    return new ByteWriter().fixed(Fence.hash(id), Long.BYTES).toBytes();
  }
}
