package nearjoin.lab.cli;

import nearjoin.cli.text.Terminal;
import nearjoin.cli.text.Units;
import nearjoin.lab.oracle.Exactness;
import nearjoin.lab.oracle.PlantedPairs;

/** A check against the oracle, for people. */
final class ExactnessText {
  private ExactnessText() {}

  static void print(Terminal terminal, Exactness exactness) {
    terminal.line(
        exactness.exact()
            ? "Exact: " + describe(exactness.found()) + ", as the oracle finds."
            : "WRONG: %s, but the oracle finds %s."
                .formatted(describe(exactness.found()), describe(exactness.expected())));
    exactness.missingPairs().forEach(pair -> terminal.line("  missing: " + pair));
    exactness.falsePairs().forEach(pair -> terminal.line("  false:   " + pair));
  }

  static void print(Terminal terminal, PlantedPairs.Report report) {
    terminal.line(
        "%s: %s planted pairs found, %s missing, and %s rightly left out as below the threshold."
            .formatted(
                report.missing() == 0 ? "Complete" : "WRONG",
                Units.count(report.found()),
                Units.count(report.missing()),
                Units.count(report.apart())));
    report.missingPairs().forEach(pair -> terminal.line("  missing: " + pair));
  }

  private static String describe(Exactness.Total total) {
    return Units.count(total.pairs()) + " pairs with checksum " + total.checksum();
  }
}
