package nearjoin.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import nearjoin.cli.text.Terminal;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class FailuresTest {
  @Test
  void aShortageOfDescriptorsIsNoBadInput() {
    Terminal terminal =
        new Terminal(
            InputStream.nullInputStream(),
            new ByteArrayOutputStream(),
            new ByteArrayOutputStream());
    var command = new CommandLine(CommandLine.Model.CommandSpec.create());
    var failure =
        new NearjoinException(
            ErrorCode.BAD_INPUT,
            "Cannot read a certificate.",
            new IOException("Too many open files"));

    assertThat(new Failures(terminal).ofExecution(failure, command, command.parseArgs()))
        .isEqualTo(8);
  }
}
