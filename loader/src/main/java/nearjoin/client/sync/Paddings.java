package nearjoin.client.sync;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The ways in which a table's keys are padded. An id lacks its key's outer spaces, and with {@code
 * --strip-zeros} its leading zeros, so {@code 7} and {@code " 07"} may be two rows with one id.
 * Only when no padding of a key has a row is its record known to have none.
 *
 * <p>A padding lists what stands before and after each column's core.
 */
final class Paddings {
  private static final int MAX_KINDS = 100;
  private static final int MAX_CHARS = 20_000;

  private final List<Boolean> losesZeros;
  private final Set<List<String>> kinds = new LinkedHashSet<>();
  private long chars;

  /** Takes for each of the key's columns whether its leading zeros are stripped. */
  Paddings(List<Boolean> losesZeros) {
    this.losesZeros = losesZeros;
  }

  void add(List<String> padding) {
    if (!areTooMany() && kinds.add(padding)) {
      chars += padding.stream().mapToInt(text -> text.length() + 1).sum();
    }
  }

  void learnFrom(List<String> key) {
    add(of(key));
  }

  boolean areTooMany() {
    return kinds.size() > MAX_KINDS || chars > MAX_CHARS;
  }

  @Nullable List<List<String>> toList() {
    return areTooMany() ? null : List.copyOf(kinds);
  }

  /** The key's core in each known padding. */
  List<List<String>> variants(List<String> key) {
    List<String> own = of(key);
    List<List<String>> variants = new ArrayList<>();
    for (List<String> kind : kinds) {
      List<String> variant = new ArrayList<>();
      for (int at = 0; at < key.size(); at++) {
        String text = key.get(at);
        String core =
            text.substring(own.get(2 * at).length(), text.length() - own.get(2 * at + 1).length());
        variant.add(kind.get(2 * at) + core + kind.get(2 * at + 1));
      }
      variants.add(variant);
    }
    return variants;
  }

  private List<String> of(List<String> key) {
    List<String> padding = new ArrayList<>(2 * key.size());
    for (int at = 0; at < key.size(); at++) {
      String text = key.get(at);
      int end = text.stripTrailing().length();
      int start = end - text.strip().length();
      while (losesZeros.get(at) && start < end - 1 && text.charAt(start) == '0') {
        start++;
      }
      padding.add(text.substring(0, start));
      padding.add(text.substring(end));
    }
    return padding;
  }
}
