package nearjoin.client.ingest.workbook;

import static nearjoin.client.ingest.workbook.Parts.attribute;
import static nearjoin.client.ingest.workbook.Parts.children;

import java.io.IOException;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAccessor;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import nearjoin.client.ingest.csv.MarkedCells;
import nearjoin.records.rows.TypedText;
import org.jspecify.annotations.Nullable;

/** One cell of a sheet, and the text that it stands for. */
final class StoredCell {
  private static final String CALCULATE =
      "Open the workbook in a spreadsheet, have it calculate all formulas, and save the sheet as CSV.";

  /** How a workbook writes a character that XML cannot hold. */
  private static final Pattern ESCAPE = Pattern.compile("_x(\\p{XDigit}{4})_");

  /** No double has more places before or after its point. */
  private static final int MOST_PLACES = 400;

  private final String address;
  private final String type;
  private final String style;
  private boolean hasFormula;
  private String arrayRange = "";
  private @Nullable String value;
  private @Nullable String inline;

  /**
   * Reads the element to its end. Of an array formula's cells, only the first states the formula.
   */
  StoredCell(XMLStreamReader xml, String address, boolean isInArray)
      throws XMLStreamException, IOException {
    this.address = address;
    hasFormula = isInArray;
    type = attribute(xml, "t");
    style = attribute(xml, "s");
    children(
        xml,
        it -> {
          switch (it.getLocalName()) {
            case "f" -> {
              hasFormula = true;
              // A shared formula's range may hold constants too.
              arrayRange = attribute(it, "t").equals("shared") ? "" : attribute(it, "ref");
            }
            case "v" -> value = it.getElementText();
            case "is" -> inline = richText(it);
            default -> {}
          }
        });
  }

  /** The cells that this one's formula fills, such as C2:C4, or empty. */
  String arrayRange() {
    return arrayRange;
  }

  /** Of a shared or an inline string: its runs, without its phonetic guide. */
  static String richText(XMLStreamReader xml) throws XMLStreamException, IOException {
    var text = new StringBuilder();
    children(
        xml,
        it -> {
          switch (it.getLocalName()) {
            case "t" -> text.append(it.getElementText());
            case "r" -> children(it, "t", run -> text.append(run.getElementText()));
            default -> {}
          }
        });
    return unescaped(text.toString());
  }

  /** As one of the {@link MarkedCells}. */
  String textIn(Contents workbook) {
    if (hasFormula && workbook.isOutOfDate()) {
      return doubt(
          "The result of the formula in %s may be out of date, since the workbook was saved before its calculation had ended. "
              + CALCULATE);
    } else if (inline != null) {
      return MarkedCells.text(inline);
    } else if (value != null && (type.equals("str") || type.equals("inlineStr"))) {
      return MarkedCells.text(unescaped(value));
    } else if (value == null || value.isBlank()) {
      return hasFormula ? doubt("The formula in %s has no saved result. " + CALCULATE) : "";
    }
    String stored = value.strip();
    try {
      return switch (type) {
        case "", "n" -> number(stored, workbook);
        case "s" ->
            workbook
                .sharedString(Integer.parseInt(stored))
                .map(MarkedCells::text)
                .orElseGet(this::malformed);
        case "e" -> MarkedCells.text(stored);
        case "b" ->
            stored.matches("(?i)1|true")
                ? "TRUE"
                : stored.matches("(?i)0|false") ? "FALSE" : malformed();
        case "d" -> isoDate(stored);
        default -> malformed();
      };
    } catch (NumberFormatException | DateTimeException _) {
      return malformed();
    }
  }

  private String number(String stored, Contents workbook) {
    // Programs that cannot calculate save nothing, or 0.
    if (hasFormula && workbook.awaitsCalculation() && stored.matches("0(\\.0+)?")) {
      return doubt(
          "The 0 in %s may stand for a formula's missing result, since the workbook asks to be calculated. "
              + CALCULATE);
    }
    BigDecimal number = stored.length() > 2 * MOST_PLACES ? null : new BigDecimal(stored);
    if (number == null || Math.abs((long) number.scale()) > MOST_PLACES) {
      return doubt("The number in %s is out of range.");
    }
    Optional<CellFormat> format = workbook.formatOf(style.isEmpty() ? 0 : Integer.parseInt(style));
    if (format.isEmpty()) {
      return doubt(
          "The number in %s has a style, and may be a date, but the workbook lacks that style. Get the sheet as CSV.");
    } else if (!format.get().isKnown()) {
      return doubt(
          "The number in %s may be a date, since its format has an unknown word. Give it a usual format, save the sheet as CSV, or leave the column out with --exclude.");
    }
    try {
      return MarkedCells.number(format.get().textOf(withoutNoise(number, stored)));
    } catch (DateTimeException e) {
      return doubt(
          "The date in %s is in doubt. "
              + e.getMessage()
              + " Have the program that wrote it save such dates as text, or the sheet as CSV.");
    }
  }

  /** Excel stores 123456789012345000 as the nearest double, 1.2345678901234499E+17. */
  private static BigDecimal withoutNoise(BigDecimal number, String stored) {
    if (stored.indexOf('E') < 0 && stored.indexOf('e') < 0) {
      return number;
    }
    BigDecimal typed = number.round(FormatSection.SHOWN);
    return typed.doubleValue() == number.doubleValue() ? typed : number;
  }

  private static String isoDate(String stored) {
    if (!stored.contains(":")) {
      return LocalDate.parse(stored, DateTimeFormatter.ISO_DATE).toString();
    } else if (stored.indexOf('T') <= 0) {
      return TypedText.of(LocalTime.parse(stored.replaceAll("^T|Z$", "")));
    }
    TemporalAccessor moment =
        DateTimeFormatter.ISO_DATE_TIME.parseBest(stored, Instant::from, LocalDateTime::from);
    return TypedText.of(
        moment instanceof Instant it
            ? LocalDateTime.ofInstant(it, ZoneOffset.UTC)
            : LocalDateTime.from(moment));
  }

  private String malformed() {
    return doubt("The value in %s does not fit its type. Get a whole copy, or the sheet as CSV.");
  }

  private String doubt(String message) {
    return MarkedCells.doubt(message.replace("%s", address));
  }

  private static String unescaped(String text) {
    return !text.contains("_x")
        ? text
        : ESCAPE
            .matcher(text)
            .replaceAll(
                it ->
                    Matcher.quoteReplacement(
                        Character.toString(Integer.parseInt(it.group(1), 16))));
  }
}
