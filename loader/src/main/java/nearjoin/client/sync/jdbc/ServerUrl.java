package nearjoin.client.sync.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A JDBC URL that may name a server. */
public record ServerUrl(String text) {
  private static final Pattern HOSTS = Pattern.compile("(?://|@)([^/?;]*)");
  private static final Pattern LOOPBACK =
      Pattern.compile("(?i)(localhost|127(\\.[0-9]{1,3}){3}|\\[::1])?(:[0-9]+)?");

  private static final Pattern OPTION = Pattern.compile("[?&;]([^=&;]+)=?([^&;]*)");

  /** One of the URL's options. */
  public record Option(String name, String value) {
    public boolean isOff() {
      return value.matches("(?i)false|0|no|off|disabled?");
    }
  }

  /** By its text alone, since a name may resolve differently when the driver looks it up. */
  public boolean leavesThisMachine() {
    Matcher hosts = HOSTS.matcher(text);
    return hasOption("(pg)?host|service|servername")
        || (hosts.find()
            && !Arrays.stream(hosts.group(1).split(",", -1)).allMatch(LOOPBACK.asMatchPredicate()));
  }

  /** By its text, or by the addresses that its hosts have just now. */
  public boolean leadsToThisMachine() {
    Matcher hosts = HOSTS.matcher(text);
    String named = option("(pg)?host|servername").orElse(hosts.find() ? hosts.group(1) : "");
    return !leavesThisMachine()
        || Arrays.stream(named.split(",", -1))
            .anyMatch(host -> Machine.isCalled(host.replaceFirst(":[0-9]+$", "")));
  }

  /** What the server says of itself, and the machine too, unless the two are known to differ. */
  public List<String> origin(List<String> serverSays) {
    return leavesThisMachine() && !serverSays.isEmpty()
        ? serverSays
        : Stream.concat(serverSays.stream(), Machine.identity().stream()).toList();
  }

  /** Whether it sets an option whose name matches the pattern, in any letter case. */
  public boolean hasOption(String names) {
    return option(names).isPresent();
  }

  /** The value of the last such option. */
  public Optional<String> option(String names) {
    return options(names).stream().map(Option::value).reduce((_, last) -> last);
  }

  public List<Option> options(String names) {
    return OPTION
        .matcher(text)
        .results()
        .filter(found -> found.group(1).matches("(?i)" + names))
        .map(found -> new Option(found.group(1), decode(found.group(2))))
        .toList();
  }

  /** The URL without options, then those whose names match, in a fixed order and spelling. */
  public List<String> keeping(String names) {
    return Stream.concat(
            Stream.of(text.split("[?;]", 2)[0]),
            options(names).stream()
                .map(option -> option.name.toLowerCase(Locale.ROOT) + "=" + option.value)
                .sorted())
        .toList();
  }

  private static String decode(String value) {
    try {
      return URLDecoder.decode(value, UTF_8);
    } catch (IllegalArgumentException notEncoded) {
      return value;
    }
  }
}
