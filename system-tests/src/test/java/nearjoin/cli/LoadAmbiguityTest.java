package nearjoin.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.cli.command.ExitCode;
import nearjoin.server.api.LoneOffice;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
          csv   » who,paid¶Ines,5¶Sum,6                      » --row-numbers --header-line 1 » csv:3: The row may be a total
          csv   » id,a,b¶1,x,5¶,12 Record Street,6           »                » csv:3: The id is empty
          csv   » pin,who¶P1,Ann¶who,pin¶Cy,P3               » --id-column pin » csv:3: The row looks like a header
          csv   » id,who,at¶1,Ann,Ely¶id,area,use¶2,5,wood   »                » csv:3: The row looks like a header
          csv   » pin,who,at¶1,Ann,Ely¶no,who,at¶2,Cy,Rye    » --id-column pin » csv:3: The row looks like a header
          csv   » May,¶id,who¶1,Ann¶June,¶id,who¶2,Cy        »                » csv:4: The row may be a title
          csv   » Parcel¶Parcel;who¶P1;Ann                   » --id-column parcel » may be a title above line 2
          csv   » id,a¶1,5¶Ward 1 Total,5¶2,6                »                » csv:3: The row may be a total
          csv   » who,paid¶Ann,5¶Bo,6¶,11                    » --row-numbers --header-line 1 » csv:4: The row may be a total
          csv   » Sales,North¶who,paid¶Ann,5¶Bo,6            » --row-numbers --header-line 1 » Line 2 looks like a header
          csv   » Parcel,Name¶P1,Ann¶P2,Bo                   » --columns id,who » Line 1 looks like a header
          csv   » Sales,May,¶who,at,paid¶Ann,Ely,5           » --row-numbers  » Line 1 may be the header, a title or a record
          csv   » Sales,2024-05-01¶who,paid¶Ann,5            » --row-numbers  » Line 1 may be the header, a title or a record
          csv   » Sales, north¶who;at;paid¶Ann;Ely;5,5       » --row-numbers  » --header-line
          csv   » Owner¶Bonn¶Vale, Ann¶Reed, Bo              » --row-numbers  » --header-line
          csv   » who,2023¶Ann,none                          » --row-numbers  » --columns
          csv   » Name;¶Ann;¶Bo;deceased¶Cy;                 » --row-numbers  » Line 1 may be the header, a title or a record
          csv   » Name;¶Ann;deceased¶Bo;moved                » --row-numbers --delimiter ; » Line 1 may be the header, a title or a record
          csv   » At;¶The Mill;sold¶1 Elm St;¶2 Oak St;      » --row-numbers  » Line 1 may be the header, a title or a record
          csv   » Name,¶Ann,5¶Bo,6                           » --row-numbers  » Line 1 may be the header, a title or a record
          csv   » ,Name¶a,Ann¶b,Bo                           » --row-numbers  » Line 1 may be the header, a title or a record
          csv   » 'Name'¶'1','Ann'¶'2','Bo'                  » --row-numbers  » Line 1 may be the header, a title or a record
          csv   » id,pin¶1,10-12-2001¶2,10-12-045A           » --dates dmy    » --date-columns
          csv   » id,pin¶1,10-12-2001¶2,10-12-2001.5         » --dates dmy    » --date-columns
          csv   » P1;Vale, Ann;12,5¶P2;Reed, Bo;9,0          » --columns id,a,b » --delimiter
          csv   » id,pin¶1,10-12-2001¶2,10-12-2002¶3,10-12-2002A » --dates dmy » 'pin' has 10-12-2001. Add --date-columns 'pin', without any that hold codes
          csv   » id,on¶1,2019-04-13¶2,2019-04-14¶3,4/5/2019¶4,4/15/2019 » --dates dmy --date-columns on » Check the order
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
          csv   » Name;¶Ann;deceased¶Bo;sold 2019¶Cy;moved 2020 » --row-numbers » --header-line
          csv   » Sales,¶who,at¶Ann,1 Elm St           » --row-numbers  » --header-line
          csv   » Sales¶who,at¶Ann,Ely                 » --row-numbers --delimiter , » --header-line
          csv   » Ann,5¶Bo,6                           » --row-numbers  » name the columns with --columns
          csv   » Nr,Ort,Preis¶number,town,price¶7,Ulm,900 » --id-column nr » add --header-rows 2
          csv   » id,area,paid¶key,m2,EUR¶A1,40,900¶A2,55,700 »         » add --header-rows 2
          csv   » id,area,paid¶char(8),int,real¶A1,40,900 »             » add --header-rows 2
          csv   » id,a¶---,---¶Nummer,Wert¶numéro,valeur¶1,5¶2,6 »      » add --header-rows 3
          csv   » id,a¶1,x¶2,y                         » --header-rows 2 » csv:2: --header-rows takes
          csv   » id,a¶A1,x¶A2,y                       » --header-rows 2 » csv:2: --header-rows takes
          csv   » id,a¶¶1,x                            » --header-line 2 » No row begins on line 2
          csv   » id,a¶1,x                             » --header-line 9 » No row begins on line 9
          csv   » id,a¶1,x                             » --header-line 2 » Line 2 has '1', 'x'
          csv   » id,who,note¶1,Bo,¶2,Vale, Ann,       »                » csv:3: The row has 4 cells, but line 2 has 3
          csv   » id,a¶1,'Flat \\'B\\' Ely'            »                » add --escapes
          csv   » id;a¶1;Book 12 page 34, 03.04.19 » --dates dmy --date-columns a --years-from 1950 » --dotted dates, or --dotted times
          csv   » id;a¶1;as at 03.04.19 » --dates dmy --date-columns a --years-from 1950 » --dotted dates, or --dotted times
          csv   » id;a¶1;03.04.2019-05.06.19 » --dates dmy --date-columns a --years-from 1950 » --dotted dates, or --dotted times
          csv   » id;a¶1;filed 03.04.19, paid 05.06.19 » --dates dmy --date-columns a --years-from 1950 » --dotted dates, or --dotted times
          csv   » id;a¶1;03.04.19 05.06.19¶2;03.04.19 25.06.19¶3;03.04.19 00.00.00 » --dates dmy --date-columns a --years-from 1950 » --dotted dates, or --dotted times
          csv   » id;a¶1;UR 1987, 03.04.19 » --dates dmy --date-columns a --dotted dates » --years-from
          csv   » id,on¶1,14/03/19                     » --dates dmy --date-columns on » --years-from
          csv   » id,on¶1,14-Mar-19                    » --dates mdy --date-columns on » --years-from
          csv   » id,on¶1,3/4/19¶2,12/25/19            » --dates dmy --years-from 1950 --date-columns on » Check the order
          csv   » id,a¶1,x                             » --years-from 1950 » need --dates
          csv   » id,a¶1,x                             » --no-utf8      » needs an --encoding
          csv   » id,a¶1,x                             » --row-numbers --last-wins » has no use
          csv   » id,a¶1,x                             » --escapes --quotes loose » cannot go with
          csv   » sep=;¶id;a¶1;x                       » --delimiter |  » another delimiter
          jsonl » {'id':1}                             » --escapes      » are for CSV
          json  » §§                                   »                » The file is empty
          json  » {'A':'Ann','B':'Bo'}                 » --row-numbers  » may be a whole table
          json  » {'id':'all','lots':{'A':{'who':'Ann'},'B':{'who':'Bo'}}} » » may be a whole table
          jsonl » {'A':{'who':'Ann'},'B':{'who':'Bo'}} » --row-numbers  » may hold a whole table
          jsonl » {'who':['Ann','Bo'],'paid':[5,6]}    » --row-numbers  » may hold a whole table
          jsonl » {'n':3,'who':['Ann','Bo','Cy'],'paid':[5,6,7]} » --row-numbers » may hold a whole table
          jsonl » {'page':1,'data':{'rows':[['Ann',5],['Bo',6]]}} » --row-numbers » may hold a whole table
          json  » [{'page':1,'items':[{'who':'Ann'}]},{'page':2,'items':[]}] » --row-numbers » may hold a whole table
          jsonl » {'lot':{'no':1,'ward':2}}            » --id-column lot » by its path
          csv   » id,name,at¶Nummer,Name,Ort¶A1,Ann,Ely »               » add --header-rows 2
          csv   » id,who,paid¶1,2,3¶7,Ann,500          »                » add --header-rows 2
          jsonl » {'owners':['Ann','Bo']}              » --row-numbers  » may hold a whole table
          csv   » id,a¶Total,x¶2,y                     »                » Line 2 looks like a header
          csv   » id,at¶No,Address line 1¶A7,1 Oak St  »                » add --header-rows 2
          csv   » id,lot,area¶serial,sector 1,area¶R1,段1,40 »          » add --header-rows 2
          csv   » Име,Град¶Name,Town¶Иван,София¶Мария,Варна » --row-numbers --header-line 1 » add --header-rows 2
          csv   » Ann Vale,14 Elm St¶Bo Reed,2 Oak Rd  » --row-numbers  » name the columns with --columns
          csv   » Anna;Ring 14¶Bo;Markt 2              » --row-numbers  » name the columns with --columns
          csv   » P1,Ann¶P12,Bo                        » --row-numbers  » name the columns with --columns
          csv   » Ann,Ely,none¶Bo,Ely,5                » --row-numbers  » name the columns with --columns
          csv   » Ann,Ely¶Bo,Ely                       » --row-numbers --all-rows » name the columns with --columns
          csv   » id,updated_at¶1,x                    » --exclude updatedAt » add --optional-columns
          csv   » id,filed¶1,3/4/2019                  » --dates dmy --date-columns filled » the column 'filled'
          csv   » id,zip¶1,007                         » --strip-zeros zap » the column 'zap'
          csv   » id,on¶1,14-MAR-19 10.15.00.000000 AM » --dates dmy --date-columns on » --years-from
          csv   » id,on¶1,14MAR19                      » --dates dmy --date-columns on » --years-from
          csv   » id;on¶1;3/4/19, 10:15                » --dates dmy --date-columns on » --years-from
          csv   » id,on¶1,3. 4. 2019¶2,12. 25. 2019    » --dates dmy --date-columns on » Check the order
          csv   » id,pin,on¶1,10-12-2001,23/04/2019    » --dates dmy    » Add --date-columns 'pin,on'
          csv   » Mill Farm,Ely¶Oak Wood,Rye           » --row-numbers  » add --header-line 1.
          csv   » Ann,,Ely¶Bo,ID,Boise¶Cy,WA,Kent      »                » add --header-line 2.
          csv   » 7,,¶8,ID,Boise¶9,WA,Kent             »                » add --header-line 2.
          csv   » Ann,,Ely¶¶Bo,ID,Boise¶¶Cy,WA,Kent    »                » add --header-line 3.
          csv   » d0,Ann,¶id,who,at¶d1,Bo,Ely          »                » add --header-line 2.
          jsonl » {'id':1,'d':[{'on':'23/04/2019','pin':'10-12-2001'}]} » --dates dmy » Add --date-columns 'd.on,d.pin'
          csv   » a;b,c¶x;y,z                          » --row-numbers --header-line 1 » Choose with --delimiter
          csv   » Owner¶Bonn¶Vale, Ann¶Reed, Bo        » --row-numbers --header-line 1 --delimiter , » csv:3:
          csv   » 'Name'¶'1','Ann'¶'2','Bo'            » --row-numbers --header-line 1 » csv:2:
          csv   » Sales,2024-05-01¶who,paid¶Ann,5      » --row-numbers --header-line 1 » Line 2 looks like a header
          csv   » Sales¶who,at¶Ann,Ely                 » --row-numbers --header-line 1 --delimiter , » csv:2:
          csv   » Kennung,Ort¶Key,Town¶ab,Ulm¶cd,Kiel  » --id-column Kennung » add --header-rows 2
          csv   » Flur,Ort¶Field,Town¶Au,Ulm¶Hang,Kiel » --id-column Flur » if it is a record, --header-line 1
          csv   » Flur,Ort¶Field,Town                  » --key Flur,Ort » add --header-rows 2
          csv   » id,Ort¶Label,Town¶ab,Ulm¶cd,Kiel     »                » add --header-rows 2
          csv   » id,at¶string,string¶ab,Ulm¶cd,Kiel   »                » add --header-rows 2
          csv   » Nr,Ort,2023¶No,Town,2023¶1,Ulm,5     » --id-column Nr » add --header-rows 2
          csv   » id,paid,paid¶key,2023,2024¶A1,5,6    »                » add --header-rows 2
          csv   » id,who,paid¶1,Ann,5¶2,Bo,6¶Nr,Ort,Preis¶3,Ulm,7 »     » csv:4: The row looks like a header
          csv   » id,who¶1,Ann¶2,Bo¶¶Nr,Ort¶3,Ulm      »                » csv:5: The row looks like a header
          csv   » who,paid¶Ann,5¶Bo,6¶¶Ort,Preis¶Ulm,7 » --row-numbers --header-line 1 » csv:5: The row looks like a header
          csv   » id,who,paid¶1,Ann,5¶2,Bo,6¶Yhteensä,,11 »             » csv:4: The row may be a total
          csv   » id,paid¶P1,5¶P2,6¶Итого,11¶P3,7      »                » csv:4: The row may be a total
          csv   » who;paid¶Ann;5,5¶Bo;6¶Cy;1.000¶Razem;1.011,50 » --row-numbers --header-line 1 » csv:5: The row may be a total
          csv   » id;a¶1;192.168.100.200               » --decimal-comma » --decimal-columns
          csv   » id;lot¶1;12.345.678¶2;12.34.567      » --decimal-comma » --decimal-columns
          jsonl » {'id':1,'d':{'tax':[1.5],'edge':[100.25,101.25,102.25,103.25,104.25,105.25,106.25,107.25,108.25,109.25,110.25,111.25]}} » --number-lists d.tax » list of decimal numbers
          jsonl » {'id':1,'next_page':'b','syncToken':'c','pageInfo':{'q':'x'},'found':[{'id':1},{'id':2}]} » » may be pages
          jsonl » {'id':1,'tax':[100.25,101.25,102.25,103.25,104.25,105.25,106.25,107.25,108.25,109.25,110.25,111.25],'properties':{'tax':1}} » --number-lists properties.tax » list of decimal numbers
          jsonl » {'l':{'NR':'x','Nr':'7'}}            » --id-column l.nr » An id is text or a whole number
          csv   » id,on¶1,Mar 14 19                    » --dates dmy --date-columns on » --years-from
          csv   » id,on¶1,filed 14/3/19                » --dates dmy --date-columns on » --years-from
          csv   » id,on¶1,on 3/4/2019¶2,on 12/25/2019  » --dates dmy --date-columns on » Check the order
          jsonl » {'id':1,'updated_at':5}              » --exclude updatedAt » add --optional-columns
          csv   » id,Tax,Tax (2019)¶1,due,1250         » --exclude Tax (2091) » add --optional-columns
          csv   » id,e,e¶1,x,y                         » --exclude e (3) » add --optional-columns
          csv   » id,e,e¶1,x,y                         » --booleans e (1) » add --optional-columns
          jsonl » {'id':1,'o':[{'phone':5}]}           » --exclude o.phnoe » add --optional-columns
          jsonl » {'id':'p1','next':'p2','found':[{'id':1,'a':'x'},{'id':2,'a':'y'}]}¶{'id':'p2','found':[{'id':3}]} » » may be pages
          jsonl » {'id':1,'d':[{'on':'3/4/2019'},{'on':'12/25/2019'}]} » --dates dmy --date-columns d.on » Check the order
          jsonl » {'type':'Feature','id':1,'properties':{'on':'3/4/19'}} » --dates dmy --date-columns properties.on » --years-from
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
          csv   » at,paid¶End of Mill Lane,5           » --row-numbers --header-line 1 » 1={'at':'End of Mill Lane','paid':'5'} » §§
          csv   » name,given¶Sum,Ann                   » --row-numbers --header-line 1 » 1={'name':'Sum','given':'Ann'} » §§
          csv   » name,paid¶Sum,5                      » --row-numbers --all-rows --header-line 1 » 1={'name':'Sum','paid':'5'} » §§
          csv   » id;a;b;c,d¶1;0,00;0;x                » --null -,0\\,00 --exclude c\\,d » 1={'b':'0'} » §§
          csv   » id,state¶7,ID                        »                » 7={'state':'ID'} » §§
          csv   » May,¶id,a¶1,x¶May,¶ID,A¶2,y          »                » 1={'a':'x'}, 2={'a':'y'} » above the header
          csv   » ,who,at¶0,Ann,Ely                    » --row-numbers --header-line 1 » 1={'column 1':'0','who':'Ann','at':'Ely'} » §§
          csv   » ,Name¶0,Ann¶1,Bo                     » --row-numbers --header-line 1 » 1={'column 1':'0','Name':'Ann'}, 2={'column 1':'1','Name':'Bo'} » §§
          csv   » '','Name'¶'1','Ann'                  » --row-numbers --header-line 1 » 1={'column 1':'1','Name':'Ann'} » §§
          csv   » Sales,¶who,at¶Ann,1 Elm St           » --row-numbers --header-line 2 » 1={'who':'Ann','at':'1 Elm St'} » above the header
          csv   » sep=;¶who;at¶Ann;Ely                 » --row-numbers --header-line 2 » 1={'who':'Ann','at':'Ely'} » §§
          csv   » id,on¶1,3/4/2019¶2,24/99/1931¶3,5/6/2019 » --dates dmy --date-columns on » 1={'on':'2019-04-03'}, 2={'on':'24/99/1931'}, 3={'on':'2019-06-05'} » 24/99/1931 in the row '2'
          jsonl » {'id':1,'on':['13/4/2019','4/15/2019','14/4/2019']} » --dates dmy --date-columns on » 1={'on':['2019-04-13','4/15/2019','2019-04-14']} » 4/15/2019 in the row '1'
          csv   » id,on¶1,3/4/2019¶2,03-APR-2019       » --dates dmy --date-columns on » 1={'on':'2019-04-03'}, 2={'on':'03-APR-2019'} » §§
          csv   » Owner¶Bonn¶Vale, Ann                 » --row-numbers --delimiter ; --header-line 1 » 1={'Owner':'Bonn'}, 2={'Owner':'Vale, Ann'} » §§
          csv   » Sales¶who,at¶Ann,Ely                 » --row-numbers --header-line 2 » 1={'who':'Ann','at':'Ely'} » above the header
          csv   » who,2023¶Ann,none                    » --row-numbers --columns who,2023 » 1={'who':'Ann','2023':'none'} » §§
          csv   » id,on¶1,3/4/2019¶2,31/12/9999       » --dates dmy --date-columns on » 1={'on':'2019-04-03'}, 2={'on':'31/12/9999'} » §§
          jsonl » {'id':'D1 ','a':'NULL'}              » --null NULL    » D1 ={} » §§
          csv   » a;b¶1,5;2,5                          » --row-numbers --header-line 1 » 1={'a':'1,5','b':'2,5'} » §§
          csv   » 1;Vale, A¶2;Bo                       » --columns id,a » 1={'a':'Vale, A'}, 2={'a':'Bo'} » §§
          csv   » id,a,b¶1,10-12-0045,31/02/2019       » --dates dmy    » 1={'a':'10-12-0045','b':'31/02/2019'} » --dates changed no cell
          csv   » id,a,b¶1,10-12-2001,3/4/2019         » --dates dmy --date-columns b » 1={'a':'10-12-2001','b':'2019-04-03'} » §§
          csv   » a,b,c¶007,01,x                       » --key a,b --strip-zeros a » 7/01={'c':'x'} » §§
          csv   » id,a¶10-12-2001,x                    » --dates dmy --date-columns id » 10-12-2001={'a':'x'} » 'id' is part of the id
          tsv   » id\ta\tb\tc¶1\t\\\\N\t\\N\tx\\vy     » --escapes      » 1={'a':'\\\\N','c':'x\\u000By'} » count as words
          jsonl » {'id':1,'a':{'b':['NULL','3/4/2019',1.50]}} » --null NULL --dates dmy --date-columns a » 1={'a':{'b':[null,'2019-04-03',1.50]}} » §§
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
          csv   » Name;¶Ann;deceased¶Bo;sold 2019      » --row-numbers --header-line 1 » 1={'Name':'Ann','column 2':'deceased'}, 2={'Name':'Bo','column 2':'sold 2019'} » §§
          csv   » Lots,'of¶Nr,Ort¶1,Ulm                » --columns id,at --header-line 2 --quotes none » 1={'at':'Ulm'} » above the header
          csv   » id,a¶no,value¶1,5¶id,a¶no,value¶2,6  » --header-rows 2 » 1={'a':'5'}, 2={'a':'6'} » Line 2 is part of the header
          csv   » id,a¶A1,unknown¶A2,5¶A3,6            »                » A1={'a':'unknown'}, A2={'a':'5'}, A3={'a':'6'} » §§
          csv   » id,a¶no,value¶1,5¶2,6                » --all-rows     » 1={'a':'5'}, 2={'a':'6'}, no={'a':'value'} » §§
          csv   » id|a¶1|x|¶2||                        »                » 1={'a':'x'}, 2={} » §§
          csv   » id;a;¶1;x¶2;y                        »                » 1={'a':'x'}, 2={'a':'y'} » §§
          csv   » who,paid¶Ann,5,¶Bo,6,                » --row-numbers --header-line 1 » 1={'who':'Ann','paid':'5'}, 2={'who':'Bo','paid':'6'} » §§
          csv   » 1|x|¶2|y|                            » --columns id,a » 1={'a':'x'}, 2={'a':'y'} » §§
          csv   » id,a,b,c¶1,'a \\'b\\',\\nc',\\N,d\\,e » --escapes » 1={'a':'a \\'b\\',\\nc','c':'d,e'} » §§
          csv   » id;a¶1;'x\\\\'¶2;'y''z'              » --escapes      » 1={'a':'x\\\\'}, 2={'a':'y\\'z'} » §§
          tsv   » 'id'\t'a'¶'1'\t'x\\ny'               » --escapes --quotes strict » 1={'a':'x\\ny'} » §§
          csv   » id,a¶1,x\\ny                         »                » 1={'a':'x\\\\ny'} » with --escapes
          csv   » id,on¶1,3/4/49¶2,9-MAY-50 8:15¶3,1.2.2003 » --dates dmy --years-from 1950 --date-columns on » 1={'on':'2049-04-03'}, 2={'on':'1950-05-09 8:15'}, 3={'on':'2003-02-01'} » §§
          csv   » id,on¶1,3/4/19¶2,9 May 19            » --dates mdy --years-from 1950 --date-columns on » 1={'on':'2019-03-04'}, 2={'on':'2019-05-09'} » §§
          csv   » id,on¶1,3/4/19                       »                » 1={'on':'3/4/19'} » --years-from
          csv   » id,on¶1,filed 3/4/2019               » --dates dmy --date-columns on » 1={'on':'filed 2019-04-03'} » §§
          csv   » id;a¶1;1.250 EUR                     » --decimal-comma » 1={'a':'1.250 EUR'} » --decimal-comma left it
          csv   » id,a,b¶1,t,F¶2,f,G                   »                » 1={'a':'t','b':'F'}, 2={'a':'f','b':'G'} » --booleans 'a'
          csv   » id,a,b¶1,t,F¶2,No,G                  » --booleans a   » 1={'a':'true','b':'F'}, 2={'a':'false','b':'G'} » §§
          csv   » id,a¶1,O\u0092Neil                   »                » 1={'a':'O\u0092Neil'} » control character U+0092
          csv   » §§                                   »                » §§ » The file is empty
          jsonl » {'id':1,'a':-1,'b':-10}              » --null -1      » 1={'b':-10} » §§
          jsonl » {'who':'Ann','at':{'town':'Ely'},'tags':['a','b'],'p':[1,2]} » --row-numbers » 1={'who':'Ann','at':{'town':'Ely'},'tags':['a','b'],'p':[1,2]} » §§
          jsonl » {'lot':7,'owners':[{'who':'Ann'}]}   » --row-numbers --all-rows » 1={'lot':7,'owners':[{'who':'Ann'}]} » §§
          jsonl » {'_id':{'$oid':'6f01'},'a':1}        » --id-column _id » 6f01={'a':1} » §§
          jsonl » {'_id':{'$oid':'6f01'},'a':1}        » --id-column _id.$oid » 6f01={'a':1} » §§
          jsonl » {'l':{'w':2,'n':{'o':7},'a':1.50},'m':{'t':9}} » --key l.w,l.n.o --exclude m.t » 2/7={'l':{'a':1.50}} » §§
          jsonl » {'type':'Feature','properties':{'l':{'n':7},'a':1}} » --id-column l.n » 7={'a':1} » §§
          json  » {'geometryType':'p','fields':[{'name':'FID'}],'features':[{'attributes':{'FID':3,'a':1}}]} » --id-column fid » 3={'a':1} » §§
          jsonl » {'attributes':{'FID':3,'a':1},'geometry':{'x':1}} » --id-column attributes.FID » 3={'geometry':{'x':1},'a':1} » §§
          csv   » id,who,paid¶(1),(2),(3)¶7,Ann,500    » --header-rows 2 » 7={'who':'Ann','paid':'500'} » Line 2 is part
          csv   » who,paid¶Ann,N/A¶Bo,5                » --row-numbers --header-line 1 » 1={'who':'Ann','paid':'N/A'}, 2={'who':'Bo','paid':'5'} » count as words
          csv   » {'who':'Ann'}¶{'who':'Bo'}           » --row-numbers  » 1={'who':'Ann'}, 2={'who':'Bo'} » §§
          csv   » id\ta,id¶1\tx                        » --delimiter \\t » 1={'a,id':'x'} » §§
          csv   » id,on¶1,4 September 19               » --dates dmy --years-from 1950 --date-columns on » 1={'on':'2019-09-04'} » §§
          csv   » who,at¶Ann,The Mill¶Bo,1 Oak St      » --row-numbers --header-line 1 » 1={'who':'Ann','at':'The Mill'}, 2={'who':'Bo','at':'1 Oak St'} » §§
          csv   » id,a,b¶A1,gift,none¶A12,5,6          »                » A1={'a':'gift','b':'none'}, A12={'a':'5','b':'6'} » §§
          csv   » id,a¶kQzXbTrwPLmnVcsD,x¶k3zXbT9wPLmnVcs7,y »          » k3zXbT9wPLmnVcs7={'a':'y'}, kQzXbTrwPLmnVcsD={'a':'x'} » §§
          csv   » at,in¶Mill,Ely¶1 Oak,Ely¶2 Oak,Rye   » --row-numbers --header-line 1 » 1={'at':'Mill','in':'Ely'}, 2={'at':'1 Oak','in':'Ely'}, 3={'at':'2 Oak','in':'Rye'} » §§
          csv   » who,address1¶Ann,1 Oak St            » --row-numbers --header-line 1 » 1={'who':'Ann','address1':'1 Oak St'} » §§
          csv   » who,Garage 1¶Ann,2                   » --row-numbers --header-line 1 » 1={'who':'Ann','Garage 1':'2'} » §§
          csv   » Line 1,paid¶1 Oak St,5               » --row-numbers --header-line 1 » 1={'Line 1':'1 Oak St','paid':'5'} » §§
          csv   » Name,Ort¶Name,Town¶Ann,Ulm           » --row-numbers --header-rows 2 --header-line 1 » 1={'Name':'Ann','Ort':'Ulm'} » Line 2 is part
          csv   » id,a¶1,x                             » --exclude b --optional-columns » 1={'a':'x'} » There is no column 'b'
          jsonl » {'id':1,'page':7,'parties':[{'id':2,'items':[{}]}]} » » 1={'page':7,'parties':[{'id':2,'items':[{}]}]} » §§
          jsonl » {'id':1,'items':[{'a':1}]}           »                » 1={'items':[{'a':1}]} » §§
          jsonl » {'id':1,'o':[{'n':1.50,'tax':7},{'tax':8},'x',null]} » --exclude o.tax » 1={'o':[{'n':1.50},'x',null]} » §§
          jsonl » {'id':1,'o':[{'n':'Ann','zip':'07'}]} » --strip-zeros o.zip » 1={'o':[{'n':'Ann','zip':'7'}]} » §§
          csv   » id;a;b;c¶1;14MAR19;3. 4. 2019;3/4/19, 9 AM » --dates dmy --years-from 1950 --date-columns a,b,c » 1={'a':'2019-03-14','b':'2019-04-03','c':'2019-04-03, 9 AM'} » §§
          csv   » id,a¶10-12-2001,x                    » --dates dmy    » 10-12-2001={'a':'x'} » --dates changed no cell
          csv   » id,on¶10-12-2001,3/4/2019            » --dates dmy --date-columns on » 10-12-2001={'on':'2019-04-03'} » §§
          csv   » Name;¶Ann;¶Bo;deceased¶Cy;           » --row-numbers --header-line 1 » 1={'Name':'Ann'}, 2={'Name':'Bo','column 2':'deceased'}, 3={'Name':'Cy'} » §§
          csv   » Sales, north¶who;at;paid¶Ann;Ely;5,5 » --row-numbers --header-line 2 » 1={'who':'Ann','at':'Ely','paid':'5,5'} » above the header
          csv   » id,e,e¶1,23/04/2019,10-10-2001       » --dates dmy --date-columns e » 1={'e':'2019-04-23','e (2)':'10-10-2001'} » saved as 'e (2)'
          csv   » id,e,E¶1,23/04/2019,10-10-2001       » --dates dmy --date-columns e » 1={'e':'2019-04-23','E':'10-10-2001'} » §§
          jsonl » {'id':1,'d':{'on':'23/04/2019','pin':'10-12-2001'}} » --dates dmy --date-columns d.on » 1={'d':{'on':'2019-04-23','pin':'10-12-2001'}} » §§
          jsonl » {'id':1,'d':{'a':'1,250','b':'1,250','c':'t','n':null}} » --decimal-comma --decimal-columns d.a --booleans d.c » 1={'d':{'a':'1.250','b':'1,250','c':'true'}} » §§
          jsonl » {'type':'Feature','id':1,'properties':{'on':'3/4/2019','d':{'z':'07'}}} » --dates dmy --date-columns properties.on --strip-zeros d.z » 1={'on':'2019-04-03','d':{'z':'7'}} » §§
          jsonl » {'l':{'n':'07','w':'02'}}            » --id-column l.n --strip-zeros l.n » 7={'l':{'w':'02'}} » §§
          csv   » Values,,¶id,who,2023¶d1,Ann,5        »                » d1={'who':'Ann','2023':'5'} » above the header
          csv   » Printed:,2024-03-01,¶,,¶id,who,at¶d1,Ann,Ely »        » d1={'who':'Ann','at':'Ely'} » above the header
          csv   » id,name¶NO,Norway¶SE,Sweden          »                » NO={'name':'Norway'}, SE={'name':'Sweden'} » §§
          csv   » id,pin,on¶1,10-12-2001,3/4/2019      » --dates dmy --date-columns on » 1={'pin':'10-12-2001','on':'2019-04-03'} » §§
          csv   » Flur,Ort¶Au,Ulm¶Hang,Kiel            » --id-column Flur --header-line 1 » Au={'Ort':'Ulm'}, Hang={'Ort':'Kiel'} » §§
          csv   » Flur,Ort¶Au,Ulm¶Hang,Ulm             » --id-column Flur » Au={'Ort':'Ulm'}, Hang={'Ort':'Ulm'} » §§
          csv   » Flur,Ort¶Au,Ring 1¶Hang,Ulm          » --id-column Flur » Au={'Ort':'Ring 1'}, Hang={'Ort':'Ulm'} » §§
          csv   » lot,who¶A,Ann¶B,Bo                   » --id-column lot » A={'who':'Ann'}, B={'who':'Bo'} » §§
          csv   » id,who¶first,Ann¶second,Bo           »                » first={'who':'Ann'}, second={'who':'Bo'} » §§
          csv   » Nr,Ort,2023¶No,Town,2023¶1,Ulm,5     » --id-column Nr --header-rows 2 » 1={'Ort':'Ulm','2023':'5'} » Line 2 is part
          csv   » id,who¶1,Ann¶2,Bo¶new,Cy             »                » 1={'who':'Ann'}, 2={'who':'Bo'}, new={'who':'Cy'} » §§
          csv   » id,a¶0a1f,5¶3b2c,6¶face,7            »                » 0a1f={'a':'5'}, 3b2c={'a':'6'}, face={'a':'7'} » §§
          csv   » id,a¶1,1¶2,2¶3,3¶4,6                 »                » 1={'a':'1'}, 2={'a':'2'}, 3={'a':'3'}, 4={'a':'6'} » §§
          csv   » id,a¶1,5¶2,6¶Razem,11                » --all-rows     » 1={'a':'5'}, 2={'a':'6'}, Razem={'a':'11'} » §§
          csv   » id;a;b¶1;192.168.100.200;1.250       » --decimal-comma --decimal-columns b » 1={'a':'192.168.100.200','b':'1250'} » §§
          csv   » id;a;b;c¶1;03.04.2019 10.11.12;2019-04-03 10.11.12;3.4.2019 klo 9.11.12 » --dates dmy --date-columns a,b,c » 1={'a':'2019-04-03 10.11.12','b':'2019-04-03 10.11.12','c':'2019-04-03 klo 9.11.12'} » §§
          csv   » id;a;b;c¶1;3.4.19 kl. 10.11.12;on 3/4/19 a las 10.11.12;3 May 2019 10.11.12 » --dates dmy --date-columns a,b,c --years-from 1950 » 1={'a':'2019-04-03 kl. 10.11.12','b':'on 2019-04-03 a las 10.11.12','c':'3 May 2019 10.11.12'} » §§
          csv   » id;a;b;c¶1;14-MAR-19 10.11.12 AM;1.3.19 bis 5.4.19;filed 10.11.12 » --dates dmy --date-columns a,b,c --years-from 1950 » 1={'a':'2019-03-14 10.11.12 AM','b':'2019-03-01 bis 2019-04-05','c':'filed 2012-11-10'} » §§
          csv   » id;a;b;c¶1;01.03.19-05.04.19;01-03-2019-05-04-2019;1.3.2019/5.4.2019 » --dates dmy --date-columns a,b,c --years-from 1950 » 1={'a':'2019-03-01-2019-04-05','b':'2019-03-01-2019-04-05','c':'2019-03-01/2019-04-05'} » §§
          csv   » id;a¶1;Book 12 page 34, 03.04.19 » --dates dmy --date-columns a --years-from 1950 --dotted dates » 1={'a':'Book 12 page 34, 2019-04-03'} » §§
          csv   » id;a¶1;03.04.19 10.11.12¶2;03.04.19 10.45.12 » --dates dmy --date-columns a --years-from 1950 » 1={'a':'2019-04-03 10.11.12'}, 2={'a':'2019-04-03 10.45.12'} » §§
          csv   » id;a¶1;01.03.2019, 05.04.2019        » --dates dmy --date-columns a » 1={'a':'2019-03-01, 2019-04-05'} » §§
          jsonl » {'id':1,'d':{'a':'1,250'}}           » --decimal-comma --strip-zeros d.a » 1={'d':{'a':'1.250'}} » §§
          jsonl » {'id':1,'d':{'a':'1,250'}}           » --decimal-comma --decimal-columns d.a,d » 1={'d':{'a':'1.250'}} » §§
          jsonl » {'id':1,'d':{'a':{'b':'1,250'}}}     » --decimal-comma --decimal-columns d.a.b,d.a --strip-zeros D.A » 1={'d':{'a':{'b':'1.250'}}} » §§
          jsonl » {'type':'Feature','id':1,'properties':{'a':'1,250'}} » --decimal-comma --decimal-columns properties.a,a » 1={'a':'1.250'} » §§
          jsonl » {'id':1,'a':'1,250','properties':{'a':'2,250'}} » --decimal-comma --decimal-columns properties.a,a » 1={'a':'1.250','properties':{'a':'2.250'}} » §§
          jsonl » {'id':1,'book_page':'2/3','previous_owner':'Ann','to':[{'id':1},{'id':2}]} » » 1={'book_page':'2/3','previous_owner':'Ann','to':[{'id':1},{'id':2}]} » §§
          jsonl » {'id':1,'d':{'tax':[100.25,101.25,102.25,103.25,104.25,105.25,106.25,107.25,108.25,109.25,110.25,111.25]}} » --number-lists d.tax » 1={'d':{'tax':[100.25,101.25,102.25,103.25,104.25,105.25,106.25,107.25,108.25,109.25,110.25,111.25]}} » which count as words
          csv   » id;a;b¶1;2019-04-03-05:00;paid 12.50 03.04.19 » --dates dmy --date-columns a,b --years-from 1950 » 1={'a':'2019-04-03-05:00','b':'paid 12.50 2019-04-03'} » §§
          csv   » id;a;b¶1;2019-04-03-10.11.12;3.4.19  » --dates dmy --date-columns a,b --years-from 1950 » 1={'a':'2019-04-03-10.11.12','b':'2019-04-03'} » §§
          csv   » id;a¶1;03.04.2019 - 05.06.19         » --dates dmy --date-columns a --years-from 1950 --dotted dates » 1={'a':'2019-04-03 - 2019-06-05'} » §§
          jsonl » {'id':1,'Tax':5}                     » --exclude Tax (2019) » 1={'Tax':5} » No record has a field 'Tax (2019)'
          csv   » id,e,e¶1,x,y                         » --exclude E (2) » 1={'e':'x'} » §§
          csv   » u,id,a¶1,x,y                         » --id-column u --exclude id (2) » 1={'a':'y'} » §§
          csv   » id;a¶1;03.04.2019-05.06.19           » --dates dmy --date-columns a --years-from 1950 --dotted dates » 1={'a':'2019-04-03-2019-06-05'} » §§
          jsonl » {'p':{'c':'L'},'n':2,'a':'x'}        » --key p.c,n --exclude p.c » L/2={'a':'x'} » §§
          jsonl » {'d':{'p':{'c':'L','e':1}},'n':2,'a':'x'} » --key d.p.c,n --exclude d.p » L/2={'a':'x'} » §§
          csv   » id;a¶1;03.04.19 gegen 10.11.12       » --dates dmy --date-columns a --years-from 1950 --dotted times » 1={'a':'2019-04-03 gegen 10.11.12'} » §§
          jsonl » {'type':'Feature','id':1,'properties':{'on':'3.4.2019 ca. 10.11.12'}} » --dates dmy --date-columns properties.on --dotted times » 1={'on':'2019-04-03 ca. 10.11.12'} » §§
          jsonl » {'type':'Feature','id':1,'properties':{'tax':[100.25,101.25,102.25,103.25,104.25,105.25,106.25,107.25,108.25,109.25,110.25,111.25]}} » --number-lists properties.tax » 1={'tax':[100.25,101.25,102.25,103.25,104.25,105.25,106.25,107.25,108.25,109.25,110.25,111.25]} » §§
          jsonl » {'attributes':{'id':1,'d':{'tax':[100.25,101.25,102.25,103.25,104.25,105.25,106.25,107.25,108.25,109.25,110.25,111.25]}}} » --number-lists attributes.d.tax » 1={'d':{'tax':[100.25,101.25,102.25,103.25,104.25,105.25,106.25,107.25,108.25,109.25,110.25,111.25]}} » which count as words
          jsonl » {'type':'Feature','id':1,'properties':{'a':'t','b':'07','c':'1,5','d':'x'}} » --booleans properties.a --strip-zeros properties.b --decimal-comma --decimal-columns properties.c --exclude properties.d » 1={'a':'true','b':'7','c':'1.5'} » §§
          jsonl » {'type':'Feature','id':1,'properties':{'id':7,'a':'x'}} » --exclude properties.id » 1={'a':'x'} » §§
          jsonl » {'properties':{'id':7,'a':'x'}}      » --id-column properties.id » 7={'properties':{'a':'x'}} » §§
          jsonl » {'id':1,'o':[{'Phone':5,'phone':6,'PHONE':7,'n':'A'}],'O':{'phone':8}} » --exclude o.phone » 1={'o':[{'n':'A'}]} » §§
          jsonl » {'id':1,'o.phone':5,'o':{'phone':6,'n':'A'}} » --exclude o.phone » 1={'o':{'n':'A'}} » §§
          jsonl » {'id':1,'d':{'E':'10-10-2001','e':'23/04/2019'}} » --dates dmy --date-columns d.e » 1={'d':{'E':'10-10-2001','e':'2019-04-23'}} » §§
          jsonl » {'l':{'N':'x','n':'7'}}              » --id-column l.n » 7={'l':{'N':'x'}} » §§
          csv   » id;a¶1;1.250.000.000                 » --decimal-comma » 1={'a':'1250000000'} » §§
          csv   » id;a;b¶1;March 14, 19;Mar-14-2019 9:05 » --dates dmy --years-from 1950 --date-columns a,b » 1={'a':'2019-03-14','b':'2019-03-14 9:05'} » §§
          jsonl » {'id':1,'line1':'x'}                 » --exclude line2 » 1={'line1':'x'} » No record has a field 'line2'
          jsonl » {'id':1,'kind':'deed','o':[{'id':2},{'id':3}]} »      » 1={'kind':'deed','o':[{'id':2},{'id':3}]} » §§
          jsonl » {'id':1,'o':[{'id':2},{'id':3}]}     » --all-rows     » 1={'o':[{'id':2},{'id':3}]} » §§
          """)
  void isSavedAsMeant(String extension, String text, String options, String records, String note)
      throws Exception {
    String err = load(extension, text, options).succeeded().err();
    assertThat(office.records()).hasToString("{" + records.replace('\'', '"') + "}");
    assertThat(err).contains(note);
    assertThat(err.isEmpty()).as(err).isEqualTo(note.isEmpty());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s - %s",
        "%s, %s",
        "geb. %s, gest. %s",
        "Band 1 Blatt 39 vom %s",
        "Blatt 1987, %s"
      })
  void aColumnShowsThatItsDottedValuesAreDates(String form) throws Exception {
    Random random = new Random(3859);
    StringBuilder text = new StringBuilder("id;on");
    Map<String, String> saved = new HashMap<>();
    DateTimeFormatter dotted = DateTimeFormatter.ofPattern("dd.MM.uu");
    for (int id = 0; id < 100; id++) {
      LocalDate one = LocalDate.of(2000, 1, 1).plusDays(random.nextInt(9000));
      LocalDate other = one.plusDays(random.nextInt(900));
      text.append("¶" + id + ";" + form.formatted(one.format(dotted), other.format(dotted)));
      saved.put("" + id, "{\"on\":\"" + form.formatted(one, other) + "\"}");
    }

    load("csv", text.toString(), "--dates dmy --date-columns on --years-from 1950").succeeded();

    assertThat(office.records()).isEqualTo(saved);
  }

  @Test
  void aSecondHeaderAboveATableWithoutDigitsIsNoRecord() throws Exception {
    load("csv", "Flur,Ort¶Field,Town¶Au,Ulm¶Hang,Kiel", "--id-column Flur");
    assertThat(office.records()).doesNotContainKey("Field");
  }

  /** Its bytes are also those of an ordinary table of three records, so only the user can say. */
  @Test
  void oneWhoseWordForIdIsLikeTheIdsNeedsItsOption() throws Exception {
    load("csv", "id,Ort¶Label,Town¶Au,Ulm¶Hang,Kiel", "--header-rows 2").succeeded();
    assertThat(office.records()).containsOnlyKeys("Au", "Hang");
  }

  @Test
  void theSecondOfTwoNamesakesCanHoldTheDates() throws Exception {
    load("csv", "id,e,e¶1,10-12-2001,23/04/2019", "--dates dmy --date-columns e (2)").succeeded();
    assertThat(office.records())
        .containsEntry("1", "{\"e\":\"10-12-2001\",\"e (2)\":\"2019-04-23\"}");
  }

  @Test
  void coordinatesThatWouldCountAsWordsAreRefused() throws Exception {
    String corners =
        IntStream.range(0, 12).mapToObj(at -> "51.00" + at + "1 4.5").collect(joining(" L "));
    String metres =
        IntStream.range(0, 6).mapToObj(at -> at + "431.13 " + at + "571.27").collect(joining(" "));
    for (String outline :
        List.of("M " + corners, metres, "1.11 2.12 3.13 4.14 5.15 6.16 7.17 8.18")) {
      assertThat(load("csv", "id,path¶1," + outline, null).err())
          .contains("--exclude 'path'", "--number-lists 'path'");
      assertThat(office.records()).isEmpty();
    }
    assertThat(load("csv", "id,path¶3," + metres, "--number-lists path").succeeded().err())
        .isEmpty();
    assertThat(
            load(
                    "csv",
                    "id,path¶4,from the old oak by a north wall and then along Mill Lane to its far end "
                        + metres,
                    null)
                .succeeded()
                .err())
        .contains("--exclude 'path'");
    assertThat(load("csv", "id,path¶2,LINESTRING(" + corners + ")", null).succeeded().err())
        .isEmpty();
  }

  @Test
  void aFieldThatNoneOfManyRecordsHasIsMistyped() throws Exception {
    String lines =
        IntStream.range(0, 1_000).mapToObj(id -> "{'id':" + id + ",'a':1}¶").collect(joining());
    Cli.Outcome mistyped = load("jsonl", lines, "--exclude b");
    assertThat(mistyped.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
    assertThat(mistyped.err()).contains("the column 'b'", "--optional-columns");
    assertThat(office.records()).isEmpty();
    load("jsonl", lines + "{'id':'last','b':1}", "--exclude b").succeeded();
  }

  private Cli.Outcome load(String extension, String text, String options) throws IOException {
    Files.writeString(
        folder.resolve("north." + extension), text.replace('¶', '\n').replace('\'', '"'));
    Stream<String> more = options == null ? Stream.empty() : Stream.of(options.split(" (?!\\()"));
    return Cli.run(
        Stream.of(Stream.of("load", folder), office.options().stream(), more)
            .flatMap(part -> part)
            .toArray());
  }
}
