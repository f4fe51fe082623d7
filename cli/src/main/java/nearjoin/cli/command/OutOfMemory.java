package nearjoin.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.concurrent.atomic.AtomicBoolean;
import nearjoin.common.error.ErrorCode;

/**
 * Ends a command when any of its threads runs out of memory, since the others may wait for that one
 * for ever. The message is made beforehand.
 */
public final class OutOfMemory implements Thread.UncaughtExceptionHandler {
  static final String ADVICE =
      "The command ran out of memory, and may have done part of its work. Repeat it with more, as in NEARJOIN_JAVA_OPTS=-Xmx8g.";

  private final byte[] message;
  private final AtomicBoolean ending = new AtomicBoolean();

  public OutOfMemory(String[] arguments) {
    String line =
        Failures.wantsJson(arguments)
            ? "{\"error\":{\"code\":\"%s\",\"message\":\"%s\"}}"
                .formatted(ErrorCode.OVER_LIMIT, ADVICE)
            : "nearjoin: " + ADVICE;
    message = (line + "\n").getBytes(UTF_8);
  }

  /** Any layer may have wrapped the error. This takes no memory. */
  static boolean isCauseOf(Throwable thrown) {
    Throwable cause = thrown;
    for (int depth = 0; cause != null && depth < Failures.MOST_CAUSES; depth++) {
      if (cause instanceof OutOfMemoryError) {
        return true;
      }
      cause = cause.getCause();
    }
    return false;
  }

  @Override
  public void uncaughtException(Thread thread, Throwable thrown) {
    if (!isCauseOf(thrown)) {
      System.err.print("Exception in thread \"" + thread.getName() + "\" ");
      thrown.printStackTrace(System.err);
    } else if (!ending.getAndSet(true)) {
      try {
        System.err.write(message, 0, message.length);
        System.exit(ExitCode.OVER_LIMIT);
      } finally {
        Runtime.getRuntime().halt(ExitCode.OVER_LIMIT);
      }
    }
  }

  /** Ends a command that has come to its end, unless it is ending for want of memory. */
  public void exit(int code) {
    System.exit(ending.getAndSet(true) ? ExitCode.OVER_LIMIT : code);
  }
}
