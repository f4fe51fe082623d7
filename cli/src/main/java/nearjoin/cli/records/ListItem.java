package nearjoin.cli.records;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** One of an option's names or words, which commas separate. {@code \,} is a comma within one. */
class ListItem implements ITypeConverter<String> {
  static final String SEPARATOR = "(?<!\\\\),";

  /** The item as it is written in such a list. */
  static String escaped(String item) {
    return item.replace(",", "\\,");
  }

  @Override
  public String convert(String item) {
    return item.replace("\\,", ",");
  }

  /** For cells, where {@code 0,00} may be one amount or two words. */
  static final class OfCells extends ListItem {
    /** Leaves a comma between digits in its item, to be refused. */
    static final String SEPARATOR_OF_CELLS = "(?<!\\\\)(?!(?<=[0-9]),[0-9]),";

    @Override
    public String convert(String item) {
      if (item.matches(".*[0-9],[0-9].*")) {
        throw new TypeConversionException(
            "'%s' may be one word or several. Write '%s' for one, or repeat the option for each."
                .formatted(item, escaped(item)));
      }
      return super.convert(item);
    }
  }
}
