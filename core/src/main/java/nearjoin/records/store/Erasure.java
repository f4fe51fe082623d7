package nearjoin.records.store;

import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/**
 * Blanks the id and fields of one record's writes. Their entries stay, and so do the positions that
 * the blocks hold, so every cutoff that was ever given still checks.
 *
 * @param upTo the record is deleted by this write. A later one under its id is a new record
 */
record Erasure(String id, long upTo) implements UnaryOperator<Version> {
  /** No record has an empty id. */
  static boolean isErased(Version version) {
    return version.id().isEmpty();
  }

  @Override
  public Version apply(Version write) {
    return write.sequence() <= upTo && write.id().equals(id)
        ? new Version(write.sequence(), "", new byte[0])
        : write;
  }

  /** How many versions it would blank. */
  long countIn(LogReader reader) {
    return LongStream.of(reader.index().deadCandidatesFor(id, 0))
        .filter(sequence -> sequence <= upTo)
        .filter(sequence -> reader.version(sequence).filter(it -> it.id().equals(id)).isPresent())
        .count();
  }
}
