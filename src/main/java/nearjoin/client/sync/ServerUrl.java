package nearjoin.client.sync;

import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A JDBC URL that may name a server. */
record ServerUrl(String text) {
  private static final Pattern HOSTS = Pattern.compile("(?://|@)([^/?;]*)");
  private static final Pattern LOOPBACK =
      Pattern.compile("(?i)(localhost|127(\\.[0-9]{1,3}){3}|\\[::1])?(:[0-9]+)?");

  /** By its text alone, since a name may resolve differently when the driver looks it up. */
  boolean leavesThisMachine() {
    Matcher hosts = HOSTS.matcher(text);
    return hasOption("(pg)?host|service|servername")
        || (hosts.find()
            && !Arrays.stream(hosts.group(1).split(",", -1)).allMatch(LOOPBACK.asMatchPredicate()));
  }

  /** Whether it sets an option whose name matches the pattern, in any letter case. */
  boolean hasOption(String names) {
    return Pattern.compile("(?i)[?&;](" + names + ")(=|&|$)").matcher(text).find();
  }
}
