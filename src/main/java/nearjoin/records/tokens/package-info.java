/**
 * What a record is, and which tokens it has.
 *
 * <p>{@link nearjoin.records.tokens.ValidRecord} is the one gate for records from outside. Behind
 * it, a record's fields are a compact UTF-8 JSON object that nothing needs to check again. A {@link
 * nearjoin.records.tokens.Tokeniser} turns those fields into a set of tokens in three steps: {@code
 * Folding} removes accents and case, {@code WordScanner} finds the words, and {@code
 * TokenCollector} keeps the distinct ones.
 */
package nearjoin.records.tokens;
