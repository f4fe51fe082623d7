package nearjoin.cli.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.util.Objects;
import java.util.regex.Pattern;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;

/** A command's standard streams. Text printed by line cannot steer the terminal. */
public final class Terminal {
  /** The reader of standard output has gone, as {@code head} does when it has enough. */
  public static final class OutputClosedException extends RuntimeException {}

  /** Well below a pipe's 64 KiB, so that its reader and this writer need not take turns. */
  public static final int WRITE_BYTES = 8192;

  private static final Pattern STEERING =
      Pattern.compile("[\\p{Cc}\\u202a-\\u202e\\u2066-\\u2069]");

  private final InputStream in;
  private final OutputStream out;
  private final PrintStream err;
  private final boolean outIsFile;

  public Terminal(InputStream in, OutputStream out, OutputStream err) {
    this.in = in;
    outIsFile = out instanceof FileOutputStream file && isSeekable(file);
    this.out = new BufferedOutputStream(out, WRITE_BYTES);
    this.err = new PrintStream(err, true, UTF_8);
  }

  public InputStream in() {
    return in;
  }

  /** Standard output, for exact bytes. It is flushed when the command ends. */
  public OutputStream out() {
    return new OutputStream() {
      @Override
      public void write(int oneByte) {
        write(new byte[] {(byte) oneByte}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) {
        Terminal.this.write(bytes, offset, length);
      }

      @Override
      public void flush() {
        Terminal.this.flush();
      }
    };
  }

  /** Whether standard output is a file, and not a pipe or a terminal. */
  public boolean outIsFile() {
    return outIsFile;
  }

  public PrintStream err() {
    return err;
  }

  /** Prints a line of a result. */
  public void line(String text) {
    rawLine(inert(text).getBytes(UTF_8));
  }

  public void json(Object value) {
    rawLine(Json.bytes(value));
  }

  /** Prints a line of data, which a program must get unchanged. */
  public void rawLine(byte[] bytes) {
    write(bytes, 0, bytes.length);
    write(new byte[] {'\n'}, 0, 1);
  }

  /** Prints a line of progress, or of an error, on standard error. */
  public void progress(String text) {
    err.println(inert(text));
  }

  public void flush() {
    try {
      out.flush();
    } catch (IOException e) {
      throw outputFailure(e);
    }
  }

  static String inert(String text) {
    return STEERING
        .matcher(text)
        .replaceAll(found -> "\\\\u%04x".formatted((int) found.group().charAt(0)));
  }

  private void write(byte[] bytes, int offset, int length) {
    try {
      out.write(bytes, offset, length);
    } catch (IOException e) {
      throw outputFailure(e);
    }
  }

  private static boolean isSeekable(FileOutputStream out) {
    try {
      return out.getChannel().position() >= 0;
    } catch (IOException e) {
      return false;
    }
  }

  /** Java gives only the system's words for an error, in the user's language, so it makes one. */
  private static boolean isBrokenPipe(IOException failure) {
    try {
      Pipe pipe = Pipe.open();
      pipe.source().close();
      try (Pipe.SinkChannel sink = pipe.sink()) {
        sink.write(ByteBuffer.allocate(1));
      }
      return false;
    } catch (IOException broken) {
      return Objects.equals(broken.getMessage(), failure.getMessage());
    }
  }

  private static RuntimeException outputFailure(IOException cause) {
    return isBrokenPipe(cause)
        ? new OutputClosedException()
        : new NearjoinException(
            ErrorCode.DISK_FAILED, "The output is incomplete: " + cause.getMessage(), cause);
  }
}
