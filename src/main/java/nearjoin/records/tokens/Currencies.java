package nearjoin.records.spelling;

import com.ibm.icu.util.Currency;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The words for currencies. Prices' tokens rest on them, so a change needs a new revision. */
public final class Currencies {
  private static final Set<String> WORDS =
      Stream.concat(
              Currency.getAvailableCurrencies().stream().map(Currency::getCurrencyCode),
              Stream.of(
                  """
                  EURO EUROS DOLLAR DOLLARS POUND POUNDS FRANC FRANCS FRANKEN FR SFR KR ZL KC LEI LV RS RP RM \
                  DM TL YEN YUAN RMB PESOS REAIS GRN"""
                      .split(" ")))
          .collect(Collectors.toUnmodifiableSet());

  private Currencies() {}

  /** Takes a word in Latin capitals. */
  public static boolean isOne(String word) {
    return WORDS.contains(word);
  }
}
