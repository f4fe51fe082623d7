package nearjoin.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import nearjoin.cli.Cli;
import nearjoin.cli.command.ExitCode;
import nearjoin.server.api.LoneOffice;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files as other programs write them. In the tables, ¶ is a line break and ' a double quote. */
class LoadFormatsTest {
  @TempDir Path home;
  @TempDir Path folder;
  private LoneOffice office;

  @BeforeEach
  void start() throws IOException {
    office = new LoneOffice(home, "north");
  }

  @AfterEach
  void stop() {
    office.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '»',
      quoteCharacter = '§',
      textBlock =
          """
          csv   » id|who¶1|Ines¶2|Omar                           »
          csv   » sep=^¶id^who¶1^Ines¶2^Omar                     »
          csv   » id,who¶1,Ines\0\0¶2,Omar¶\032¶                  »
          csv   » id,who¶==,===¶1,Ines¶2,Omar¶(2 rows affected)  »
          csv   » id,who¶1,Ines¶2,Omar¶Records:,2¶Printed today, »
          csv   » who,id¶Ines,1¶Omar,2¶Total,                    »
          csv   » \uFEFFid,who¶1,Ines¶\uFEFF'id','who'¶2,Omar    »
          csv   » 1;Ines¶2;Omar                                  » --columns id,who
          csv   » who,seen¶Ines,5¶Omar,6                         » --row-numbers --header-line 1 --exclude SEEN
          csv   » id,who,via¶1,Ines,NULL¶2,Omar,-                » --null NULL,-
          tsv   » id\twho\tvia¶1\tInes\\n\t\\N¶2\tOmar\t\\N       » --escapes
          jsonl » {'no':1,'who':'Ines'}¶{'no':'2','who':'Omar'}  » --id-column no
          jsonl » {'id':1,'who':'Ines'}¶{'id':2,'who':'Omar'}    » --id-column parcel --id-column id
          json  » [{'id':1,'who':'Ines'},{'id':2,'who':'Omar'}]  »
          jsonl » [¶{'id':1,'who':'Ines'},¶{'id':2,'who':'Omar'}¶] »
          jsonl » {¶ 'id':1,¶ 'who':'Ines'¶}¶{'id':2,¶'who':'Omar'} »
          jsonl » {'features':['well'],'id':1,'who':'Ines'}¶{'id':2,'who':'Omar'} » --exclude features
          jsonl » {'features':[{'id':1,'properties':{'who':'Ines'},'type':'Feature'},{'id':2,'properties':{'who':'Omar'},'type':'Feature'}]} »
          jsonl » {'type':'FeatureCollection','features':[{'type':'Feature','id':1,'properties':{'who':'Ines'},'geometry':null},{'type':'Feature','properties':{'id':2,'who':'Omar'}}],'bbox':[1,2]} »
          """)
  void givesTheSameTwoRecords(String extension, String text, String options) throws Exception {
    load(extension, text, options).succeeded();
    assertThat(office.records())
        .isEqualTo(Map.of("1", "{\"who\":\"Ines\"}", "2", "{\"who\":\"Omar\"}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '»',
      quoteCharacter = '§',
      textBlock =
          """
          id,a,b¶1,'Mill,x¶2,y,z¶3,pipe 4',w  »              » from line 2 to line 4 seems to hold whole rows
          id,a¶1,'¶2,y¶3,'                    »              » --quotes none
          id,a¶1,'a 'b' c'¶2,y¶3,'d 'e''      »              » north.csv:4: A quoted cell
          id,a¶4.5E+14,x¶4.5E+14,y            » --last-wins  » has rounded the ids
          ward,lot¶1,1¶1,2                    » --id-column ward --id-column lot » --key
          A7,Ines¶A8,Omar                     »              » --columns
          A7,Ines¶A8,Omar                     » --columns id,a,b » line 1 has 2
          PK\003\004x                         »              » workbook
          """)
  void isRefusedWithItsCause(String text, String options, String message) throws Exception {
    Cli.Outcome outcome = load("csv", text, options);
    assertThat(outcome.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
    assertThat(outcome.err()).contains(message);
    assertThat(office.records()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '»',
      quoteCharacter = '§',
      textBlock =
          """
          id,a¶1,'the 'Elm' inn'¶   » --quotes loose » 1={'a':'the \\'Elm\\' inn'} » §§
          id,a¶1,'¶2,'              » --quotes none  » 1={'a':'\\''}, 2={'a':'\\''} » §§
          id,a¶1,'Elm St¶Ely, UK'   »                » 1={'a':'Elm St\\nEly, UK'}  » §§
          id,a¶1,w¶Total,x¶2,y      »                » 1={'a':'w'}, 2={'a':'y'}, Total={'a':'x'} » §§
          a,b,c¶1/2,3,x             » --key a,b --id-prefix p: » p:1%2F2/3={'c':'x'} » §§
          id,a,a¶1,x,y              »                » 1={'a':'x','a (2)':'y'}     » saved as 'a (2)'
          id\ta¶1\tx\\ny            »                » 1={'a':'x\\\\ny'}           » --escapes
          id,a¶1,NULL               »                » 1={'a':'NULL'}              » --null 'NULL'
          id,a¶1,3/4/2021           »                » 1={'a':'3/4/2021'}          » --dates dmy
          id,a¶1,3/4/2021 9:30      » --dates dmy --date-columns a » 1={'a':'2021-04-03 9:30'}   » §§
          id;a¶1;2,5¶2;1.200        »                » 1={'a':'2,5'}, 2={'a':'1.200'} » --decimal-comma
          id;a;b¶1;1.200;1,200      » --decimal-comma » 1={'a':'1200','b':'1.200'} » §§
          id,a,b¶1,007,007          » --strip-zeros a » 1={'a':'7','b':'007'}      » §§
          """)
  void isSavedAndCommentedOn(String text, String options, String records, String note)
      throws Exception {
    String err = load("csv", text, options).succeeded().err();
    assertThat(office.records()).hasToString("{" + records.replace('\'', '"') + "}");
    assertThat(err.isEmpty()).isEqualTo(note.isEmpty());
    assertThat(err).contains(note);
  }

  @Test
  void zerosWithinTheLastRowShowACutAndThoseAfterItArePadding() throws Exception {
    for (String cut : List.of("2,Om", "2,")) {
      assertThat(load("csv", "id,who¶1,Ines¶" + cut + "\0\0", "--zero-padded").err())
          .contains("north.csv:3: The file ends in zero bytes");
    }
    assertThat(
            load("csv", "id,inn,who¶1,'the 'Elm' inn',Om\0\0", "--quotes loose --zero-padded")
                .err())
        .contains("north.csv:2: The file ends in zero bytes");
    assertThat(office.records()).isEmpty();

    for (String end : List.of("\0¶", "\r", "\032")) {
      load("csv", "id,who¶1,Ines" + end + "\0\0", "--zero-padded").succeeded();
      assertThat(office.records()).isEqualTo(Map.of("1", "{\"who\":\"Ines\"}"));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '»',
      quoteCharacter = '§',
      value = {"csv»id,who¶1,Ines¶", "jsonl»{'id':1}¶", "deletes»1¶"})
  void zerosAfterAWholeLineMayBeACutToo(String extension, String text) throws Exception {
    assertThat(load(extension, text + "\0".repeat(40_000), null).err())
        .contains("ends in zero bytes", "add --zero-padded");
    assertThat(office.records()).isEmpty();
    load(extension, text + "\0".repeat(40_000), "--zero-padded").succeeded();
  }

  @Test
  void almostJsonIsRefusedWithItsCause() throws Exception {
    assertThat(load("jsonl", "{'id':1,'a':NaN}¶{'id':2,}¶// later", null).err())
        .contains("no NaN", "no comma may follow", "no comments");
  }

  @Test
  void gzipIsReadUnderAnyNameAndTheEncodingSparesUtf8() throws Exception {
    for (String name : new String[] {"north.csv.gz", "north.csv"}) {
      for (Charset charset : new Charset[] {UTF_8, Charset.forName("MS950")}) {
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(folder.resolve(name)))) {
          out.write("編號,區\n1,信義\n".getBytes(charset));
        }
        run("--encoding MS950 --id-column 編號").succeeded();
        assertThat(office.records()).isEqualTo(Map.of("1", "{\"區\":\"信義\"}"));
      }
      Files.delete(folder.resolve(name));
    }
  }

  @Test
  void anOfficesUnreadFileIsNotPassedOver() throws Exception {
    Files.createFile(folder.resolve("north.deletes"));
    Files.createFile(folder.resolve("north.csv.xz"));
    assertThat(run(null).exitCode()).isEqualTo(ExitCode.BAD_INPUT);
  }

  @Test
  void aSecondTableDoesNotOverwriteTheFirst() throws Exception {
    load("csv", "id,grantor,price¶1,Ines Roth,900¶2,Omar Said,700", null).succeeded();
    String plots = "id,area,use¶2,14 acres,pasture¶3,2 acres,wood";
    assertThat(load("csv", plots, null).err()).contains("another table", "--id-prefix");
    assertThat(office.sequence()).isEqualTo(2);

    load("csv", plots, "--id-prefix plot/").succeeded();
    load("csv", "id,seller,amount¶1,Ines Roth,950", null).succeeded();
    load("csv", "id,grantor,price¶2,Pia Lund,10", null).succeeded();
    assertThat(office.records()).containsOnlyKeys("1", "2", "plot/2", "plot/3");
  }

  @Test
  void oldFilesDoNotUndoLaterChanges() throws Exception {
    Files.writeString(folder.resolve("north.deletes"), "3\n");
    load("csv", "id,who¶1,Ines Roth¶2,Omar¶3,Pia", null).succeeded();
    loadLater("north.csv", "id,who\n4,Ulf\n");
    run(null).succeeded();

    loadLater("north.csv", "id,who\n1,Ines Rothe\n");
    loadLater("north.deletes", "2\n");
    Map<String, String> corrected = office.records();
    Cli.Outcome refused = run(null);
    assertThat(refused.exitCode()).isEqualTo(ExitCode.OVER_LIMIT);
    assertThat(refused.err()).contains("would undo later changes to 2 of", "--force");
    assertThat(office.records()).isEqualTo(corrected);

    run("--force").succeeded();
    assertThat(office.records()).containsKey("2");

    loadLater("north.deletes", "1\n");
    Files.writeString(folder.resolve("north.csv"), "id;who\r\n3;Pia\r\n2;Omar\r\n1;Ines Roth\r\n");
    Files.delete(folder.resolve("north.deletes"));
    assertThat(run("--id-column pin --id-column id").exitCode()).isEqualTo(ExitCode.OVER_LIMIT);
    assertThat(office.records()).doesNotContainKey("1");
  }

  private void loadLater(String name, String text) throws IOException {
    Path file = Files.writeString(Files.createTempDirectory(home, "day").resolve(name), text);
    Cli.run(Stream.concat(Stream.of("load", file), office.options().stream()).toArray())
        .succeeded();
  }

  private Cli.Outcome load(String extension, String text, String options) throws IOException {
    Files.writeString(
        folder.resolve("north." + extension), text.replace('¶', '\n').replace('\'', '"'));
    return run(options);
  }

  private Cli.Outcome run(String options) {
    Stream<String> more = options == null ? Stream.empty() : Stream.of(options.split(" "));
    return Cli.run(
        Stream.of(Stream.of("load", folder), office.options().stream(), more)
            .flatMap(part -> part)
            .toArray());
  }
}
