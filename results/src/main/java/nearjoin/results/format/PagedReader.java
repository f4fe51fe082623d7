package nearjoin.results.format;

import nearjoin.common.codec.ByteReader;

/** Finds the sections of a {@link PagedFile}, in the order in which they were written. */
public record PagedReader(PagedFile file, ByteReader directory) {
  public PackedNumbers numbers() {
    return new PackedNumbers(file, directory.smallNumber(), directory.smallNumber());
  }

  public ByteStrings strings() {
    return new ByteStrings(file, directory.smallNumber(), numbers());
  }
}
