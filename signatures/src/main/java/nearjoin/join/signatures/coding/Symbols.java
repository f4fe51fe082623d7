package nearjoin.join.signatures.coding;

import java.util.Arrays;
import nearjoin.join.signatures.signature.SignatureList;

/** One signature in the symbols of an {@link Alphabet}. It is reused from one to the next. */
final class Symbols {
  private int size;
  private int length;
  private char[] symbols = new char[64];

  void reset(int recordSize) {
    size = recordSize;
    length = 0;
  }

  void add(int symbol) {
    if (length == symbols.length) {
      symbols = Arrays.copyOf(symbols, 2 * length);
    }
    symbols[length++] = (char) symbol;
  }

  /** The number of tokens in the record. */
  int size() {
    return size;
  }

  int length() {
    return length;
  }

  /** Past the end, a number above every symbol. */
  int get(int position) {
    return position < length ? symbols[position] : Integer.MAX_VALUE;
  }

  void load(SignatureList list, int index, Alphabet alphabet) {
    reset(list.size(index));
    for (int at = 0; at < list.length(index); at++) {
      add(alphabet.symbol(list.rank(index, at)));
    }
  }

  void addTo(SignatureList list, Alphabet alphabet) {
    char[] ranks = new char[length];
    for (int at = 0; at < length; at++) {
      ranks[at] = (char) alphabet.rank(symbols[at]);
    }
    list.add(size, ranks, 0, length);
  }
}
