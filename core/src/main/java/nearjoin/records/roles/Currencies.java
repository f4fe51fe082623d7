package nearjoin.records.roles;

import com.ibm.icu.text.CurrencyDisplayNames;
import com.ibm.icu.text.CurrencyMetaInfo;
import com.ibm.icu.text.CurrencyMetaInfo.CurrencyFilter;
import com.ibm.icu.text.PluralRules;
import com.ibm.icu.util.Currency;
import com.ibm.icu.util.ULocale;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What currencies are called in their own countries and in English, from ICU's locale data. Prices'
 * tokens rest on it, so a change needs a new revision.
 */
public final class Currencies {
  private static final Set<String> CODES =
      Currency.getAvailableCurrencies().stream()
          .map(Currency::getCurrencyCode)
          .collect(Collectors.toUnmodifiableSet());

  /** In common use, though the locale data has other symbols. */
  private static final List<String> INFORMAL_SYMBOLS =
      List.of(
          "Fr SFr sFr Kr Lei lv zl Kc din Din дин р руб grn KSh Kshs Tk Dhs RMB TL 元 圓 円 원"
              .split(" "));

  /** These mean money in any letter case. */
  private static final Set<String> COMMON_NAMES =
      Set.of(
          "EUR EURO EUROS DOLLAR DOLLARS POUND POUNDS FRANC FRANCS FRANKEN YEN YUAN PESOS REAIS"
              .split(" "));

  /** Loaded at the first text that needs them. */
  private static final class Symbols {
    static final Set<String> ALL = load();

    private static Set<String> load() {
      Set<String> symbols = new HashSet<>(INFORMAL_SYMBOLS);
      for (ULocale locale : ULocale.getAvailableLocales()) {
        for (String code : usedIn(locale)) {
          var names = CurrencyDisplayNames.getInstance(locale);
          symbols.add(bare(names.getSymbol(code)));
          symbols.add(bare(names.getNarrowSymbol(code)));
        }
      }
      return Set.copyOf(symbols);
    }
  }

  /** Likewise. */
  private static final class Words {
    static final Set<String> ALL =
        Stream.concat(
                Symbols.ALL.stream(),
                Stream.of(ULocale.getAvailableLocales()).flatMap(Words::namesUsedIn))
            .distinct()
            .flatMap(it -> Latin.words(it).stream())
            .collect(Collectors.toUnmodifiableSet());

    private static Stream<String> namesUsedIn(ULocale locale) {
      return usedIn(locale).stream()
          .flatMap(code -> Stream.concat(names(code, locale), names(code, ULocale.ENGLISH)));
    }

    private static Stream<String> names(String code, ULocale language) {
      var names = CurrencyDisplayNames.getInstance(language);
      return Stream.concat(
          Stream.of(names.getName(code), names.getSymbol(code)),
          PluralRules.forLocale(language).getKeywords().stream()
              .map(count -> names.getPluralName(code, count)));
    }
  }

  private Currencies() {}

  /** Whether a word in Latin capitals is a currency's code or symbol, or a part of its name. */
  static boolean hasWord(String word) {
    return CODES.contains(word) || COMMON_NAMES.contains(word) || Words.ALL.contains(word);
  }

  /** Letter case counts, since Ft and KM are money, and ft and km are lengths. */
  public static boolean isSymbol(String text) {
    String symbol = bare(text);
    return symbol.codePoints().anyMatch(Character::isLetter)
        && (CODES.contains(symbol)
            || COMMON_NAMES.contains(symbol.toUpperCase(Locale.ROOT))
            || Symbols.ALL.contains(symbol));
  }

  private static String bare(String symbol) {
    return symbol.replaceAll("[.,][-–]+|[\\h.\\p{Cf}]", "");
  }

  /** Past currencies too, since deeds are old. */
  private static List<String> usedIn(ULocale locale) {
    return locale.getCountry().isEmpty()
        ? List.of()
        : CurrencyMetaInfo.getInstance()
            .currencies(CurrencyFilter.onRegion(locale.getCountry()).withTender());
  }
}
