package nearjoin.client.ingest.guards;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import nearjoin.records.rows.CellRules;
import nearjoin.records.tokens.ValidRecord;
import org.junit.jupiter.api.Test;

class SpellingNotesTest {
  @Test
  void officesThatWriteAFieldDifferentlyAreNamed() {
    assertThat(notes("04110", "4110"))
        .singleElement()
        .asString()
        .contains("east", "west", "--strip-zeros 'code'");
    assertThat(notes("2021-07-19", "19/07/2021"))
        .singleElement()
        .asString()
        .contains("west", "--dates");
    assertThat(notes("2021-07-19", "44396"))
        .singleElement()
        .asString()
        .contains("number for a day");
  }

  @Test
  void officesThatAgreeAreNot() {
    assertThat(notes("04110", "24110")).isEmpty();
    assertThat(notes("2021-07-19", "2021-03-04")).isEmpty();
  }

  private static List<String> notes(String east, String west) {
    SpellingNotes notes = new SpellingNotes(CellRules.NONE);
    notes.add("east", survey(east));
    notes.add("west", survey(west));
    return notes.lines();
  }

  private static ValueSurvey survey(String value) {
    ValueSurvey survey = new ValueSurvey();
    survey.add(ValidRecord.parse("1", ("{\"code\":\"" + value + "\"}").getBytes(UTF_8)));
    return survey;
  }
}
