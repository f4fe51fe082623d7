package nearjoin.results.query;

/** A whole result as packed {@link Columns}. A voter seals these bytes in a checksummed file. */
public final class ResultFile {
  private ResultFile() {}

  /** The caller must not change the bytes. */
  public static byte[] encode(Result result) {
    return result.packed();
  }

  /** The caller compares the outcome's {@link Result#digest} with the one in the run log. */
  public static Result decode(byte[] bytes) {
    return Result.read(bytes);
  }
}
