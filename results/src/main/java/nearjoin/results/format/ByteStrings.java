package nearjoin.results.format;

/** Byte strings in a {@link PagedFile}, one after the other, with where each starts. */
public record ByteStrings(PagedFile file, int offset, PackedNumbers starts) {
  public byte[] get(int index) {
    int start = starts.getInt(index);
    return file.read(offset + start, starts.getInt(index + 1) - start);
  }

  public int length(int index) {
    return starts.getInt(index + 1) - starts.getInt(index);
  }

  public long totalLength() {
    return starts.get(starts.size() - 1);
  }

  /**
   * Reads a little from where a string starts, so that {@link #get} will find it in the processor's
   * cache.
   */
  public long touch(int start) {
    return file.longAt(offset + start);
  }
}
