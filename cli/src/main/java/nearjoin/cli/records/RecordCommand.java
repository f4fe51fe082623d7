package nearjoin.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.text.Terminal;
import nearjoin.client.ClusterClient;
import nearjoin.client.OfficeClient;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Single records, at their home office. */
@Command(
    name = "record",
    description = "Put, get or delete one record.",
    subcommands = {RecordCommand.Put.class, RecordCommand.Get.class, RecordCommand.Delete.class})
public final class RecordCommand {
  private RecordCommand() {}

  /** The arguments that name a record. */
  abstract static class OnRecord extends ClusterCall {
    @Parameters(index = "0", paramLabel = "OFFICE", description = "The record's home.")
    String office;

    @Parameters(index = "1", paramLabel = "ID", description = "The record's id.")
    String id;

    void print(Terminal terminal, OfficeClient.Saved saved, String ifChanged, String ifNot) {
      String outcome = saved.changed() > 0 ? ifChanged : ifNot;
      json.print(
          terminal,
          Json.object().put("changed", saved.changed()).put("sequence", saved.sequence()),
          () -> terminal.line(outcome + " Sequence number: " + saved.sequence() + "."));
    }
  }

  @Command(name = "put", description = "Write a record, replacing any with the same id.")
  static final class Put extends OnRecord {
    @Parameters(
        index = "2",
        paramLabel = "JSON",
        description = "Its fields, or - for standard input.")
    String fields;

    @Override
    public void execute(Terminal terminal, ClusterClient client)
        throws IOException, InterruptedException {
      byte[] body =
          fields.equals("-")
              ? terminal.in().readNBytes(ValidRecord.MAX_INPUT_BYTES + 1)
              : fields.getBytes(UTF_8);
      OfficeClient.Saved saved = client.office(office).put(ValidRecord.checkId(id), body);
      print(terminal, saved, "Saved.", "Saved already, with the same content.");
    }
  }

  @Command(name = "get", description = "Print a record as JSON.")
  static final class Get extends OnRecord {
    @Option(
        names = "--run",
        paramLabel = "N",
        description = "As this run saw it. Default: as it is now.")
    @Nullable Long run;

    @Override
    public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
      OfficeClient home = client.office(office);
      ValidRecord.checkId(id);
      byte[] record =
          run != null
              ? home.get(id, run)
              : home.get(id)
                  .orElseThrow(
                      () ->
                          new NearjoinException(
                              ErrorCode.NOT_FOUND, office + " has no record '" + id + "'."));
      terminal.line(new String(record, UTF_8));
    }
  }

  @Command(name = "delete", description = "Delete a record.")
  static final class Delete extends OnRecord {
    @Override
    public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
      OfficeClient.Saved saved = client.office(office).delete(ValidRecord.checkId(id));
      print(terminal, saved, "Deleted.", "There is no such record.");
    }
  }
}
