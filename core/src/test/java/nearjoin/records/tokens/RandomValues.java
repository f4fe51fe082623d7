package nearjoin.records.tokens;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Values that come near the tokeniser's rules: each is of a form that a rule names, or nearly. */
final class RandomValues {
  private static final String MARKS = " | |-|/|.|,|:|;|'|`|’|+|&|<|>|(|)|{|}|\"|_|=|#|\t|\n|\u00A0";

  private final Random random;
  private final List<Supplier<String>> forms =
      List.of(
          this::number,
          this::groupedNumber,
          this::date,
          this::longDate,
          this::timestamp,
          this::shape,
          this::otherShape,
          this::geometry,
          this::markup,
          this::word,
          this::anyCharacters,
          this::json);

  RandomValues(long seed) {
    random = new Random(seed);
  }

  String next() {
    String value = random.nextInt(3) > 0 ? form() : several(5, () -> form() + one(MARKS + "||"));
    return random.nextInt(4) > 0 ? value : withSlip(value);
  }

  private String form() {
    return forms.get(random.nextInt(forms.size())).get();
  }

  private String withSlip(String value) {
    int at = value.offsetByCodePoints(0, random.nextInt(value.codePoints().toArray().length + 1));
    int to = at < value.length() && random.nextBoolean() ? value.offsetByCodePoints(at, 1) : at;
    return value.substring(0, at) + one(MARKS + "||||0|1|9|e|é") + value.substring(to);
  }

  private String number() {
    return one("|||-|+|$")
        + digits(random.nextBoolean() ? 3 : 20)
        + maybe(one(".|,") + digits(random.nextBoolean() ? 4 : 50))
        + maybe(one("e|E") + one("|+|-") + digits(3));
  }

  private String groupedNumber() {
    String mark = one(",|,|.|.| |'|’|\u00A0|\u202F");
    return one("||-")
        + one("1|12|123|0|012|1234")
        + several(
            4, () -> (random.nextInt(9) > 0 ? mark : one(MARKS)) + one("000|250|999|045|20|1"))
        + maybe(one(".|,") + digits(4));
  }

  private String date() {
    String mark = one("-|-|/|.");
    String middle = mark + (random.nextInt(5) > 0 ? dayOrMonth() : month()) + mark;
    return random.nextBoolean() ? year() + middle + dayOrMonth() : dayOrMonth() + middle + year();
  }

  private String longDate() {
    String day = dayOrMonth() + one("|||st|TH|x");
    String month = month() + one("||.");
    return (random.nextBoolean() ? day + " " + month : month + " " + day)
        + one(" |, |,|  ")
        + year();
  }

  private String timestamp() {
    return (random.nextBoolean()
            ? date()
            : one("1.2.3|2019-03-14|2020-02-29|1999-12-31|2021-02-30"))
        + one(" |T|t")
        + one("0|00|00|1|09|12|13|23|24")
        + one(":00|:00|:30|:59|:60")
        + maybe(one(":00|:07|:60") + one("||.000|.50|.123456789|,5|."))
        + one("|||| AM|PM| pm")
        + one("||||Z| Z| UTC|z|+02|-05:00|+0530| +01:00|+00:00|+19|-9");
  }

  private String shape() {
    if (random.nextInt(3) == 0) {
      return "{" + several(4, () -> one("|-") + digits(3) + one(",|,|.||, ")) + "}";
    }
    return one("||SRID=4326;")
        + one("POINT|point|MultiPolygon|LINESTRING|GEOMETRYCOLLECTION|CIRCLE|CurvePolygon|TIN")
        + one("|| | Z | ZM|M|\n")
        + one("(|((|( |(POINT(")
        + one("1 2|-1.5 2.25|1e3 4|+1 .5|1,2|1|1  2|north 3 4")
        + one("|, 3 4| x")
        + one(")|))|) y");
  }

  private String otherShape() {
    return switch (random.nextInt(5)) {
      case 0 ->
          one("||\\x|0x")
              + one("0101000020|01EB030000|01EB010000|0000000003|0000000008|E6100000010C|4750|0001")
              + one("00|7C|00F").repeat(random.nextInt(12, 45));
      case 1 ->
          one("AQEAA|AQMAA|AQBAA") + one("A|b/|+9").repeat(random.nextInt(10, 26)) + one("|=");
      case 2 ->
          one("||((|[(|(|{{") + several(9, () -> one("4.5|-71.03751|12|.1234") + one(",| |;|),("));
      case 3 -> one("<|<gml:") + one("Polygon|Curve|Plot") + one(">| a=1>|/>") + one("1 2</a>|x");
      default ->
          one(
              "POINT EMPTY|BOX(1 2,3 4)|Box(1,2)|Polygon Z empty|Lot empty|MDSYS.SDO_GEOMETRY(2003,NULL)|{'rings': [[1]]}|"
                  + "{'type': 'Point', 'coordinates': (1, 2)}|{'type': 'Sale', 'paths': [1]}");
    };
  }

  private String geometry() {
    Supplier<String> position =
        () ->
            one("[1,2]|[3.5,4]|[5,6,7.5]|[8]|[9,\"a\"]|{\"lat\":1.5,\"LNG\":2}|{\"x\":1,\"a\":2}");
    Supplier<String> value =
        () ->
            random.nextBoolean()
                ? one("11|12.5|13.5|\"Polygon\"|\"Ely\"|[14,15]|{\"wkid\":4326}")
                : "[" + position.get() + several(3, () -> "," + position.get()) + "]";
    List<String> names =
        Arrays.asList("x y type rings points bbox spatialReference owner".split(" "));
    Collections.shuffle(names, random);
    return names.stream()
        .limit(random.nextInt(1, 6))
        .map(name -> '"' + name + "\":" + value.get())
        .collect(Collectors.joining(",", "{", "}"));
  }

  private String markup() {
    String reference = one("amp|AMP|eacute|Eacute|EACUTE|nbsp|lt|gt|notit|#39|#x41|#X62|#0|#150|#");
    String name = one("b|I|span|sup|br|P|h3|h7|td|table|name");
    return word()
        + switch (random.nextInt(5)) {
          case 0 -> "&" + one("||amp;|AMP;").repeat(random.nextInt(5)) + reference + one(";|;|");
          case 1 -> one("_x000D_|_x0041_|_x00e9_|_X0041_|_x41_|_x003C_b>|&lt;br&gt;|&#xD800;");
          case 2 -> one("\u001B[0m|\u001B[1;31m|\u001B[m|\u001B[2J");
          default ->
              one("<|<|</|< ") + name + one("||/| /| | id=3| href=\"x y\"| a-b = 'c'| and c") + ">";
        }
        + word();
  }

  private String word() {
    return one(
        "true|T|False|f|Smith|O'Brien|d’Arc|l`an|14-B|Renée|Łódź|Straße|İzmir|Ærø|ǆ|53½|m²|①|ΟΔΟΣ|"
            + "йод|臺北市中山南路|ｶﾞｷﾞ|東京タワー|กรุงเทพมหานคร|น้ำ|مُحَمَّد|١٢٫٥|שָׁלוֹם|हिन्दी|서울|a\u200Bb||");
  }

  /** From one stretch of Unicode, so that marks meet the letters of their own script. */
  private String anyCharacters() {
    int start = random.nextInt(random.nextBoolean() ? 0x3400 : 0x20000);
    return several(
        6,
        () -> {
          int character = start + random.nextInt(64);
          boolean surrogate = Character.getType(character) == Character.SURROGATE;
          return one("|||a|7") + (surrogate ? "" : Character.toString(character));
        });
  }

  private String json() {
    Supplier<String> value =
        () ->
            random.nextBoolean()
                ? one("1.50|1e3|true|null|[1,2]|\"Point\"|\"point\"|\" t \"|\"[4,5]\"|{\"a\":[7]}")
                : '"' + form() + '"';
    Supplier<String> member = () -> '"' + one("type|coordinates|Type|name") + "\":" + value.get();
    return random.nextBoolean()
        ? "[" + value.get() + maybe("," + value.get()) + "]"
        : "{" + member.get() + maybe("," + member.get()) + "}";
  }

  private String year() {
    return one("2019|2019|2020|1500|2199|1499|2200|19|0340");
  }

  private String month() {
    return one("Jan|FEB|march|Sept|September|May|December|Ju|Lot");
  }

  private String dayOrMonth() {
    return one("1|2|03|05|5|12|13|29|31|32|0|007");
  }

  private String digits(int most) {
    return several(most, () -> one("0|0|0|1|4|5|9|9"));
  }

  private String several(int most, Supplier<String> part) {
    return Stream.generate(part).limit(1 + random.nextInt(most)).collect(Collectors.joining());
  }

  private String maybe(String text) {
    return random.nextBoolean() ? text : "";
  }

  private String one(String choices) {
    String[] all = choices.split("\\|", -1);
    return all[random.nextInt(all.length)];
  }
}
