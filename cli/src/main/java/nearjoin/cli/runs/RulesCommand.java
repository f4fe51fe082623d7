package nearjoin.cli.runs;

import java.io.IOException;
import java.nio.file.Path;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.text.Terminal;
import nearjoin.client.ClusterClient;
import nearjoin.records.tokens.RuleBook;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Shows the cluster's rules, after replacing them if a file is given. */
@Command(
    name = "rules",
    subcommands = SuggestCommand.class,
    description =
        "Show or replace the rules that say what a duplicate is. They hold from the next run.",
    footer =
        """

        The file is a list of up to 16 rules, in 16 KiB, or an object with "rules" and the
        offices' maps under "columns", in 192 KiB. A file without maps keeps the cluster's.
        Changing a map resends only that office's signatures. Rules need the signature protocol.

        "where" and "except" ignore letter case. "same" takes up to 8 fields, and compares whole
        words in any order. A value that has just the words of one under "none" counts as no
        value. A "same" field adds to the score only if it is also among those that count.

        "roles" takes the place of "fields" and "values". Then "same", "where" and "except" name
        roles too, and "none" applies to all of them. These are the roles, as they are compared:

            name, seller          Words without titles and legal forms, where their place shows
                                  them to be such. A deed's name is the buyer
            birth_date, date      1977-05-17. For 03/04/1977, the map needs "dates": dmy or mdy
            address, town         Words, with Road as RD and so on
            postcode, identifier  Letters and digits, without leading zeros or the end of a ZIP+4
            phone                 The national number, without country, trunk prefix or extension
            parcel, reference     Numbers and letters, without parts of zeros at the end. A
                                  reference loses its labels: B:4086 P:0348 is 4086/348
            price                 Whole units with their sign: $250,000.50 and 250.000 are 250000.
                                  One with other words, such as 1.2M, is compared with those
            email                 The address
            kind, description     Words

        A rule can also name these parts: initials, name_sound (Soundex), longest_name,
        birth_year, month (of date), house_number and postal_area (a postcode's first three,
        after any zeros). Write a year as 1977, a month as 2019-03, and initials as A R. A rule
        with a value that its roles cannot read is refused.

        A role reads the first 1,000 characters of its columns, spelt as fields are. Cyrillic,
        Greek, Armenian, Georgian, Hangul and kana become Latin, and other scripts stay. A value
        that it cannot read counts as none. Two-digit years begin in 1920 for births, and
        otherwise in 1950. A column may have several roles, whose parts are told apart by their
        shapes. No two roles share a token.\
        """)
public final class RulesCommand extends ClusterCall {
  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "All the rules as JSON, or [] for none. See docs/rules.md.")
  @Nullable Path file;

  @Override
  public void execute(Terminal terminal, ClusterClient client)
      throws IOException, InterruptedException {
    RuleBook book =
        file == null ? client.runs().rules() : client.runs().replaceRules(RulesFile.read(file));
    json.print(terminal, RulesFile.jsonOf(book), () -> print(terminal, book));
  }

  private static void print(Terminal terminal, RuleBook book) {
    RulesFile.linesOf(book).forEach(terminal::line);
    if (book.rules().isEmpty()) {
      terminal.flush();
      terminal.progress(
          "There are no rules, so all records are compared under the cluster's settings.");
    }
  }
}
