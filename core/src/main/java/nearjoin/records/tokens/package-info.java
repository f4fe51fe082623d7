/**
 * What a record is, and which tokens it has. docs/records.md states the rules.
 *
 * <p>{@link nearjoin.records.tokens.ValidRecord} is the one gate for records from outside. Behind
 * it, a record's fields are a compact UTF-8 JSON object that nothing needs to check again. A {@link
 * nearjoin.records.tokens.Tokeniser} turns those fields into a set of tokens. For each value:
 *
 * <ol>
 *   <li>{@code ValueSpelling} respells it if it is a truth value, a timestamp or the like;
 *   <li>{@code Markup} removes entities and tags;
 *   <li>{@code Folding} removes accents, case and look-alikes;
 *   <li>{@code Segmenter} cuts Chinese, Japanese and Thai into words;
 *   <li>{@code WordScanner} finds the words, and has {@code WordSpelling} respell numbers and
 *       dates;
 *   <li>{@code TokenCollector} keeps the distinct ones.
 * </ol>
 *
 * Plain ASCII skips steps 2 to 4, so a node that meets no other text never loads ICU.
 *
 * <p>If a rule has fields that must agree, {@link nearjoin.records.tokens.AgreedWords} then adds a
 * hash of those to each token. A rule that names roles takes none of the six steps: {@code
 * RoleTokeniser} reads records through their office's map instead.
 */
package nearjoin.records.tokens;
