package nearjoin.records.tokens;

import java.util.List;

/**
 * A word of a text as written, and what it counts as.
 *
 * @param start its first char in the text. Neighbours can overlap, where one character such as ½
 *     folds to several words
 * @param end the char after its last
 * @param tokens one token, or the word's distinct q-grams
 */
public record Word(int start, int end, List<String> tokens) {}
