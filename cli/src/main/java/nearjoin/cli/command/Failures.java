package nearjoin.cli.command;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import nearjoin.cli.text.Terminal;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns what a command threw into a message and an exit code. Only a bug gets a stack trace. */
public final class Failures {
  static final int MOST_CAUSES = 20;

  private final Terminal terminal;

  public Failures(Terminal terminal) {
    this.terminal = terminal;
  }

  public int ofUsage(ParameterException mistake, String[] arguments) {
    if (wantsJson(arguments)) {
      return ofArguments(String.valueOf(mistake.getMessage()), arguments);
    }
    terminal.progress("nearjoin: " + mistake.getMessage());
    UnmatchedArgumentException.printSuggestions(mistake, terminal.err());
    terminal.progress(
        "See: " + mistake.getCommandLine().getCommandSpec().qualifiedName() + " --help");
    return ExitCode.BAD_INPUT;
  }

  public int ofArguments(String message, String[] arguments) {
    return report(new NearjoinException(ErrorCode.BAD_INPUT, message), wantsJson(arguments));
  }

  public int ofExecution(Exception thrown, CommandLine command, ParseResult unusedResult) {
    if (thrown instanceof Terminal.OutputClosedException) {
      return ExitCode.OUTPUT_CLOSED;
    }
    return report(explain(thrown), command.getParseResult().hasMatchedOption("--json"));
  }

  /** The parser may have stopped before it came to the option. */
  static boolean wantsJson(String[] arguments) {
    return Stream.of(arguments).takeWhile(it -> !it.equals("--")).anyMatch("--json"::equals);
  }

  private int report(NearjoinException failure, boolean asJson) {
    String message = String.valueOf(failure.getMessage());
    if (asJson) {
      ObjectNode json = Json.object();
      json.putObject("error").put("code", failure.code().name()).put("message", message);
      terminal.err().println(json);
    } else {
      ("nearjoin: " + message).lines().forEach(terminal::progress);
    }
    return ExitCode.of(failure.code());
  }

  /** The system's own words are the only sign, and any layer may have wrapped them. */
  public static boolean isShortOfDescriptors(Throwable thrown) {
    return Stream.iterate(thrown, Objects::nonNull, Throwable::getCause)
        .limit(MOST_CAUSES)
        .anyMatch(cause -> String.valueOf(cause.getMessage()).contains("Too many open files"));
  }

  private NearjoinException explain(Throwable thrown) {
    if (isShortOfDescriptors(thrown)) {
      return new NearjoinException(
          ErrorCode.DISK_FAILED,
          "Too many open files. Raise the limit, or try again. (" + thrown.getMessage() + ")");
    } else if (OutOfMemory.isCauseOf(thrown)
        && !(thrown instanceof NearjoinException known && known.code() != ErrorCode.INTERNAL)) {
      return new NearjoinException(ErrorCode.OVER_LIMIT, OutOfMemory.ADVICE);
    }
    return switch (thrown) {
      case NearjoinException known -> known;
      case UncheckedIOException _, ExecutionException _ when thrown.getCause() != null ->
          explain(thrown.getCause());
      case InterruptedException _, InterruptedIOException _, ClosedByInterruptException _ ->
          new NearjoinException(ErrorCode.NOT_READY, "Stopped.");
      case NoSuchFileException e ->
          new NearjoinException(ErrorCode.NOT_FOUND, "No such file or folder: " + e.getFile());
      case AccessDeniedException e ->
          new NearjoinException(ErrorCode.NOT_ALLOWED, "Permission denied: " + e.getFile());
      case IOException e ->
          new NearjoinException(ErrorCode.DISK_FAILED, "A file cannot be read or written: " + e);
      default -> {
        thrown.printStackTrace(terminal.err());
        yield new NearjoinException(ErrorCode.INTERNAL, "This is a bug in nearjoin: " + thrown);
      }
    };
  }
}
