package nearjoin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import nearjoin.cli.command.ExitCode;
import nearjoin.issues.ExpectedToFail;
import nearjoin.server.api.LoneOffice;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files that invite a wrong guess. In the tables, ¶ is a line break and ' a double quote. */
class LoadAmbiguityTest {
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
          csv   » id, a, b¶1, ', x¶2, y, z¶3, ', w           »                » line 2 to line 4 seems to hold whole rows
          csv   » id,a,b¶1,',x¶Ward 2¶2, y,z¶3,',w           »                » line 2 to line 5 seems to hold whole rows
          csv   » id,a¶1,'¶2, 4'                             »                » line 2 to line 3 seems to hold whole rows
          csv   » id,a,b¶1, 'Forge, x¶2, pipe 4', w          »                » line 2 to line 3 seems to hold whole rows
          csv   » id;a;b¶1;'Forge;x¶Ward 2¶2;pipe 4';w       »                » line 2 to line 4 seems to hold whole rows
          csv   » id,a¶1,5¶Gesamtergebnis,5¶2,6              »                » csv:3: The row may be a total
          csv   » id,a¶1,5¶Subtotal,5¶2,6                    »                » csv:3: The row may be a total
          csv   » id,a¶1,5¶Subtotal,ward one¶2,6             »                » csv:3: The row may be a total
          csv   » id,a,b¶1,x,5¶Total,two parcels,5           »                » csv:3: The row may be a total
          csv   » who,paid¶Ines,5¶Sum,6                      » --row-numbers  » csv:3: The row may be a total
          csv   » id,a,b¶1,x,5¶,12 Record Street,6           »                » csv:3: The id is empty
          csv   » pin,who¶P1,Ann¶who,pin¶Cy,P3               » --id-column pin » csv:3: The row looks like a header
          csv   » id,who,at¶1,Ann,Ely¶id,area,use¶2,5,wood   »                » csv:3: The row looks like a header
          csv   » pin,who,at¶1,Ann,Ely¶no,who,at¶2,Cy,Rye    » --id-column pin » csv:3: The row looks like a header
          csv   » May,¶id,who¶1,Ann¶June,¶id,who¶2,Cy        »                » csv:4: The row may be a title
          csv   » Parcel¶Parcel;who¶P1;Ann                   » --id-column parcel » may be a title above line 2
          csv   » id,a¶1,5¶Ward 1 Total,5¶2,6                »                » csv:3: The row may be a total
          csv   » who,paid¶Ann,5¶Bo,6¶,11                    » --row-numbers  » csv:4: The row may be a total
          csv   » Sales,North¶who,paid¶Ann,5¶Bo,6            » --row-numbers  » Line 2 looks like a header
          csv   » Parcel,Name¶P1,Ann¶P2,Bo                   » --columns id,who » Line 1 looks like a header
          csv   » Sales,May,¶who,at,paid¶Ann,Ely,5           » --row-numbers  » Line 1 may be the header, or a title
          csv   » Sales,2024-05-01¶who,paid¶Ann,5            » --row-numbers  » Line 1 may be the header, or a title
          csv   » Sales, north¶who;at;paid¶Ann;Ely;5,5       » --row-numbers  » --delimiter
          csv   » Owner¶Bonn¶Vale, Ann¶Reed, Bo              » --row-numbers  » header of a single column
          csv   » who,2023¶Ann,none                          » --row-numbers  » --columns
          csv   » Name;¶Ann;¶Bo;deceased¶Cy;                 » --row-numbers  » Line 1 may be the header, or a title
          csv   » Name;¶Ann;deceased¶Bo;moved                » --row-numbers --delimiter ; » Line 1 may be the header, or a title
          csv   » At;¶The Mill;sold¶1 Elm St;¶2 Oak St;      » --row-numbers  » Line 1 may be the header, or a title
          csv   » Name,¶Ann,5¶Bo,6                           » --row-numbers  » Line 1 may be the header, or a title
          csv   » ,Name¶a,Ann¶b,Bo                           » --row-numbers  » Line 1 may be the header, or a title
          csv   » 'Name'¶'1','Ann'¶'2','Bo'                  » --row-numbers  » Line 1 may be the header, or a title
          csv   » id,pin¶1,10-12-2001¶2,10-12-045A           » --dates dmy    » --date-columns
          csv   » id,pin¶1,10-12-2001¶2,10-12-2001.5         » --dates dmy    » --date-columns
          csv   » P1;Vale, Ann;12,5¶P2;Reed, Bo;9,0          » --columns id,a,b » --delimiter
          csv   » id,pin¶1,10-12-2001¶2,10-12-0045           » --dates dmy    » --date-columns
          csv   » id,on¶1,3/4/2019¶2,12/25/2019              » --dates dmy --date-columns on » Check the order
          jsonl » {'id':1,'who':'Ann'}                       » --id-column pin » No record has a field 'pin'
          jsonl » {'id':1}¶{'id':2,'pin':'P2'}               » --id-column pin » jsonl:2: The record's id would come from [pin]
          jsonl » {'pin':'P1'}¶{'id':2}                      » --id-column pin --id-column id » jsonl:2: The record's id
          json  » [{'id':'lot\\ud842'}]                       »                » lone surrogate
          jsonl » {'id':1,'a':['\\ud842']}                     » --exclude b    » lone surrogate
          csv   » id,a¶1,0                                   » --null 0,00    » may be one word or several
          jsonl » {'id':1,'lot':7}                           » --key lot,unti » No record has the field 'unti'
          json  » {'id':'export','rows':[{'id':1},{'id':2}]} »                » a list under 'rows'
          json  » {'data':{'items':[{'a':1},{'a':2}]}}       » --row-numbers  » a list under 'data'
          json  » [{'features':[],'type':'FeatureCollection'}] » --row-numbers » whole GeoJSON collection
          jsonl » {'type':'Feature','id':1,'properties':{'id':'P1'}} »        » --id-column properties.id
          """)
  void isRefusedWithItsCause(String extension, String text, String options, String message)
      throws Exception {
    Cli.Outcome outcome = load(extension, text, options);
    assertThat(outcome.err()).contains(message);
    assertThat(outcome.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
    assertThat(office.records()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '»',
      quoteCharacter = '§',
      textBlock =
          """
          csv   » id,a,b¶1,x,'Elm St¶Ely, Cambs, UK'   »                » 1={'a':'x','b':'Elm St\\nEly, Cambs, UK'} » §§
          csv   » u,at,who¶,12 Record Street,Bo        » --key u,at     » /12 Record Street={'who':'Bo'} » §§
          csv   » at,paid¶End of Mill Lane,5           » --row-numbers  » 1={'at':'End of Mill Lane','paid':'5'} » §§
          csv   » name,given¶Sum,Ann                   » --row-numbers  » 1={'name':'Sum','given':'Ann'} » §§
          csv   » name,paid¶Sum,5                      » --row-numbers --all-rows » 1={'name':'Sum','paid':'5'} » §§
          csv   » id;a;b;c,d¶1;0,00;0;x                » --null -,0\\,00 --exclude c\\,d » 1={'b':'0'} » §§
          csv   » id,state¶7,ID                        »                » 7={'state':'ID'} » §§
          csv   » May,¶id,a¶1,x¶May,¶ID,A¶2,y          »                » 1={'a':'x'}, 2={'a':'y'} » above the header
          csv   » ,who,at¶0,Ann,Ely                    » --row-numbers  » 1={'column 1':'0','who':'Ann','at':'Ely'} » §§
          csv   » ,Name¶0,Ann¶1,Bo                     » --row-numbers  » 1={'column 1':'0','Name':'Ann'}, 2={'column 1':'1','Name':'Bo'} » §§
          csv   » '','Name'¶'1','Ann'                  » --row-numbers  » 1={'column 1':'1','Name':'Ann'} » §§
          csv   » Sales,¶who,at¶Ann,1 Elm St           » --row-numbers  » 1={'who':'Ann','at':'1 Elm St'} » above the header
          csv   » sep=;¶who;at¶Ann;Ely                 » --row-numbers  » 1={'who':'Ann','at':'Ely'} » §§
          csv   » id,on¶1,3/4/2019¶2,03-APR-2019       » --dates dmy    » 1={'on':'2019-04-03'}, 2={'on':'03-APR-2019'} » §§
          csv   » Owner¶Bonn¶Vale, Ann                 » --row-numbers --delimiter ; » 1={'Owner':'Bonn'}, 2={'Owner':'Vale, Ann'} » §§
          csv   » Sales¶who,at¶Ann,Ely                 » --row-numbers --delimiter , » 1={'who':'Ann','at':'Ely'} » above the header
          csv   » who,2023¶Ann,none                    » --row-numbers --columns who,2023 » 1={'who':'Ann','2023':'none'} » §§
          csv   » id,on¶1,3/4/2019¶2,31/12/9999¶3,3/4/19 » --dates dmy --date-columns on » 1={'on':'2019-04-03'}, 2={'on':'31/12/9999'}, 3={'on':'3/4/19'} » §§
          jsonl » {'id':'D1 ','a':'NULL'}              » --null NULL    » D1 ={} » §§
          csv   » a;b¶1,5;2,5                          » --row-numbers  » 1={'a':'1,5','b':'2,5'} » §§
          csv   » 1;Vale, A¶2;Bo                       » --columns id,a » 1={'a':'Vale, A'}, 2={'a':'Bo'} » §§
          csv   » id,a,b¶1,10-12-0045,31/02/2019       » --dates dmy    » 1={'a':'10-12-0045','b':'31/02/2019'} » §§
          csv   » id,a,b¶1,10-12-2001,3/4/2019         » --dates dmy --date-columns b » 1={'a':'10-12-2001','b':'2019-04-03'} » §§
          csv   » a,b,c¶007,01,x                       » --key a,b --strip-zeros a » 7/01={'c':'x'} » §§
          csv   » id,a¶10-12-2001,x                    » --dates dmy --date-columns id » 10-12-2001={'a':'x'} » 'id' is part of the id
          csv   » id,a¶10-12-2001,x                    » --dates dmy    » 10-12-2001={'a':'x'} » 'id' is part of the id
          tsv   » id\ta\tb\tc¶1\t\\\\N\t\\N\tx\\vy     » --escapes      » 1={'a':'\\\\N','c':'x\\u000By'} » count as words
          jsonl » {'id':1,'a':{'b':['NULL','3/4/2019',1.50]}} » --null NULL --dates dmy » 1={'a':{'b':[null,'2019-04-03',1.50]}} » §§
          jsonl » {'id':1,'a':7}¶{'id':2,'a':7,'b':'A'} » --key a,b --exclude id » 7/={}, 7/A={} » §§
          jsonl » {'id':1,'a':'x'}                     » --exclude b    » 1={'a':'x'} » No record has a field 'b'
          json  » {'crs':{},'features':[{'properties':{'a':1},'type':'Feature'}],'type':'FeatureCollection'} » --row-numbers » 1={'a':1} » §§
          jsonl » {'crs':{},'features':[{'properties':{'a':1},'type':'Feature'}],'type':'FeatureCollection'} » --row-numbers » 1={'a':1} » §§
          json  » {'features':[],'type':'FeatureCollection'} » --row-numbers » §§ » §§
          json  » [{'id':1,'owners':[{'id':2}]}]       »                » 1={'owners':[{'id':2}]} » §§
          jsonl » {'type':'Feature','id':1,'properties':null,'bbox':[1]}¶{'type':'Feature','id':2,'geometry':null,'geometry_name':'geom'} » » 1={}, 2={} » §§
          jsonl » {'type':'Feature','id':1,'properties':{'ID':'P1'}} » --id-column ID » P1={'id (2)':1} » §§
          jsonl » {'type':'Feature','id':1,'properties':{'id':'P1'}} » --id-column properties.id » P1={'id (2)':1} » §§
          jsonl » {'type':'Feature','id':1,'properties':{'id':'P1'}} » --id-column feature.id » 1={'id (2)':'P1'} » §§
          """)
  void isSavedAsMeant(String extension, String text, String options, String records, String note)
      throws Exception {
    String err = load(extension, text, options).succeeded().err();
    assertThat(office.records()).hasToString("{" + records.replace('\'', '"') + "}");
    assertThat(err).contains(note);
    assertThat(err.isEmpty()).as(err).isEqualTo(note.isEmpty());
  }

  /** It has just the shape of a padded title above a header, which must load. */
  @ExpectedToFail(bug = 353)
  @Test
  void aHeaderWithOneNameIsNoTitleThoughItsFirstRecordLooksLikeAHeader() throws Exception {
    Cli.Outcome outcome =
        load("csv", "Name;¶Ann;deceased¶Bo;sold 2019¶Cy;moved 2020", "--row-numbers");
    assertThat(office.records()).hasSize(outcome.exitCode() == ExitCode.BAD_INPUT ? 0 : 3);
  }

  private Cli.Outcome load(String extension, String text, String options) throws IOException {
    Files.writeString(
        folder.resolve("north." + extension), text.replace('¶', '\n').replace('\'', '"'));
    Stream<String> more = options == null ? Stream.empty() : Stream.of(options.split(" "));
    return Cli.run(
        Stream.of(Stream.of("load", folder), office.options().stream(), more)
            .flatMap(part -> part)
            .toArray());
  }
}
