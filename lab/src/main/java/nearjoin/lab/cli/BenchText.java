package nearjoin.lab.cli;

import static nearjoin.cli.text.Units.bytes;
import static nearjoin.cli.text.Units.count;
import static nearjoin.cli.text.Units.seconds;

import java.util.List;
import java.util.Locale;
import nearjoin.cli.text.Table;
import nearjoin.cli.text.Terminal;
import nearjoin.lab.bench.BenchReport;
import nearjoin.lab.bench.BenchReport.Alternative;
import nearjoin.lab.bench.BenchReport.Compressed;
import nearjoin.lab.bench.BenchReport.Measured;
import nearjoin.lab.bench.BenchReport.Night;
import nearjoin.lab.bench.BenchReport.NodeLoad;
import nearjoin.lab.bench.BenchReport.Outside;
import nearjoin.lab.bench.BenchReport.Peer;
import nearjoin.lab.bench.BenchReport.Resources;
import nearjoin.lab.bench.Check;

/** A benchmark's report, for people. */
final class BenchText {
  /** IPv4, and TCP with time stamps. */
  private static final int HEADER_BYTES = 52;

  private static final int UDP_HEADER_BYTES = 28;

  private final Terminal terminal;

  BenchText(Terminal terminal) {
    this.terminal = terminal;
  }

  void print(BenchReport report) {
    line(
        "%s, %d cores%s %s",
        report.input(),
        report.cores(),
        report.harsh() ? ", harsh network" : "",
        String.join(" ", report.clusterOptions()));
    if (report.checkedBy() == Check.OWN_CHECKSUM) {
      line("Pairs were not streamed: the oracle is compared with the cluster's own checksum.");
    }
    report.runs().forEach(this::print);
    if (report.restart() != null) {
      line("");
      line(
          "Killed, %s was ready again in %s.",
          report.restart().office(), seconds(report.restart().seconds()));
    }
    if (report.alternative() != null) {
      print(report.alternative(), report.runs().getFirst().measured());
    }
  }

  void print(List<Compressed> days) {
    var table = new Table("DAY", "BYTES", "BEST CODEC", "RECORDS SAMPLED");
    for (int day = 0; day < days.size(); day++) {
      Compressed best = days.get(day);
      table.row(
          day, count(best.bytes()), best.codec(), format("%.2f%%", 100 * best.sampledShare()));
    }
    table.print(terminal);
  }

  private void print(Night night) {
    Measured run = night.measured();
    line("");
    line(
        "Day %d (%s): %s records, %s, loaded in %s. The run took %s.",
        night.day(),
        run.kind(),
        count(run.records()),
        bytes(run.dataBytes()),
        seconds(run.loadSeconds()),
        seconds(run.seconds()));
    ExactnessText.print(terminal, night.check());
    if (night.writes() != null) {
      terminal.line(night.writes().sentence());
    }
    run.disturbances().forEach(terminal::line);
    printBytes(night);
    printLoad("Busiest link", run.busiest());
    printLoad("Leader", run.leader());
    Resources used = run.resources();
    line(
        "All nodes: %s of CPU, %s of memory at peak (largest node %s), %s of disk a live record.",
        seconds(used.cpuSeconds()),
        bytes(used.peakMemoryBytes()),
        bytes(used.largestNodeMemoryBytes()),
        bytes(used.diskBytes() / Math.max(1, run.records())));
    run.notes().forEach((name, note) -> line("  %s: %s", name, note));
  }

  private void printBytes(Night night) {
    Measured run = night.measured();
    var table = new ByteTable(run);
    Outside outside = run.outside();
    if (outside == null) {
      line("The outside count is missing: no network namespace could be made.");
    } else {
      line(
          "%s packets, of which TCP resent %s.",
          count(outside.packets()), count(outside.resentPackets()));
      if (!outside.cold()) {
        line("The run began with connections open: this kernel cannot reset them.");
      }
      table.row("outside count, with the day", outside.bytesWithTheDay());
      table.row("  before the run", outside.bytesBefore());
      table.row("  during the run", outside.bytes());
      table.row(
          "  less TCP/IP headers",
          outside.bytes()
              - HEADER_BYTES * (outside.packets() - outside.datagrams())
              - UDP_HEADER_BYTES * outside.datagrams());
    }
    table.row("own count", run.own().bytes());
    run.own().byPhase().forEach((phase, bytes) -> table.row("  " + phase, bytes));
    if (night.changesUnderZstd() != null) {
      table.row(
          "the changes under " + night.changesUnderZstd().codec(),
          night.changesUnderZstd().bytes());
    }
    table.print();
  }

  private void printLoad(String who, NodeLoad load) {
    line(
        "%s: %s sent %s, received %s, and used %s of CPU.",
        who,
        load.office(),
        bytes(load.sentBytes()),
        bytes(load.receivedBytes()),
        seconds(load.cpuSeconds()));
  }

  private void print(Alternative rival, Measured first) {
    double share = rival.codecs().getFirst().sampledShare();
    line("");
    line(
        "Compress-and-ship of day 0%s:",
        share < 1 ? format(", ESTIMATED from a sample of %.1f%% of the records", 100 * share) : "");
    var table = new ByteTable(first);
    table.row("each office's best", rival.smallestBytes());
    for (Compressed codec : rival.codecs()) {
      table.row(
          "  " + codec.codec() + ", " + seconds(codec.cpuSeconds()) + " of CPU", codec.bytes());
    }
    table.print();
    line("One machine joins it in %s with the oracle.", seconds(rival.oracleSeconds()));
    if (rival.peer() != null) {
      printPeer(rival.peer());
    }
    line(
        "At best it takes %s (%s under %s, %s at 100 Mbit/s, then the join): %.2f times the run.",
        seconds(rival.seconds()),
        seconds(rival.compressSeconds()),
        rival.fastest(),
        seconds(rival.shipSeconds()),
        rival.seconds() / first.seconds());
  }

  private void printPeer(Peer peer) {
    if (peer.pairs() == null) {
      line("The peer was stopped, unfinished, after %s.", seconds(peer.seconds()));
    } else {
      line(
          "The peer takes %s, and finds %s pairs with those inside one office.",
          seconds(peer.seconds()), count(peer.pairs()));
    }
  }

  private void line(String pattern, Object... values) {
    terminal.line(format(pattern, values).stripTrailing());
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private static String format(String pattern, Object... values) {
    return String.format(Locale.ROOT, pattern, values);
  }

  /** Byte counts beside the size of a run's data. */
  private final class ByteTable {
    private final Table table = new Table("", "BYTES", "OF THE DATA", "A RECORD");
    private final Measured run;

    ByteTable(Measured run) {
      this.run = run;
    }

    void row(String name, long bytes) {
      table.row(
          name,
          count(bytes),
          format("%.4f%%", 100.0 * bytes / Math.max(1, run.dataBytes())),
          format("%.2f", (double) bytes / Math.max(1, run.records())));
    }

    void print() {
      table.print(terminal);
    }
  }
}
