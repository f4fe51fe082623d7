/**
 * Finds the pairs in doubt among a cell's rows, without trying every pair.
 *
 * <p>Two records of given sizes match only if they overlap in so many tokens, so each may have only
 * a few ranks that the other lacks: its <em>skips</em>. Their first common rank is therefore among
 * the first few of both, and so is the next one among those that follow. {@code GroupJoin} sorts
 * rows into groups by such ranks, until a bit-parallel {@code Scan} of a group is cheaper than
 * going on. {@code BlockPairs} feeds it blocks of rows that fit in memory. Where those would be
 * many, {@code AnchorJoin} reads the rows of a few keys at a time instead.
 *
 * <p>Every pair that is returned has passed {@code PairFilter}, so the search only has to avoid
 * losing one. A sample of each group's pairs chooses its next step, and affects only the time. The
 * steps, and why each is safe:
 *
 * <ul>
 *   <li><b>Bands of size.</b> Sizes further apart than the threshold never match. Neighbouring
 *       bands are joined too.
 *   <li><b>Next common rank.</b> A row enters the group of every rank that it can reach with the
 *       skips it has left.
 *   <li><b>No further common rank.</b> Then the signature that ends first can skip all it has left.
 *       Such rows are searched apart.
 *   <li><b>Local ranks first.</b> A pair that shares one is in that rank's group. For any other
 *       pair they are skips.
 *   <li><b>Keys.</b> The usual step of a large join, in {@code KeyJoin}. A pair shares more ranks
 *       than one row has blocks ({@code BlockScheme}), or than the ranks have parts ({@code
 *       PartScheme}), and so shares several of one. Two rows with many hits may be passed over, and
 *       all such rows are then searched together by the other steps.
 *   <li><b>Oversized keys.</b> The rows of a key that would take too long form a group, which the
 *       other steps search. Two rows of that group need not meet under another key.
 *   <li><b>Passages.</b> Rows with one passage form a group, whose keys and filters disregard its
 *       ranks. Leaving a rank out of both rows can only spare them skips.
 *   <li><b>Two or three ranks of one part.</b> Ranks are dealt into parts. A pair that shares more
 *       than k - 1 for each part shares k of one. Rows that are not sure to share so many are
 *       searched apart.
 *   <li><b>A rank that most rows have.</b> Pairs that share it form one group, and the rest
 *       another. It is then no longer a key. If it comes before the group's key, the pair is in an
 *       earlier group.
 *   <li><b>One office, or one label.</b> Such pairs are not wanted. Two crowded rows have one
 *       label, and so have two connected ones.
 *   <li><b>Rarest ranks first.</b> Only if all signatures are whole. Their distance is the same in
 *       any order.
 *   <li><b>Scan.</b> If a pair shares n more ranks and a row may skip s, they share n of its next s
 *       + n.
 * </ul>
 *
 * <p>A scan holds up to 512 rows as a matrix, with a bit for each row and rank. Another row probes
 * it by adding up the columns of its own ranks, in counters of one bit a row. The probe is the
 * smaller record of the pair where that matters, since the larger may skip nearly all that its
 * signature lists. Where that lets too many strangers pass, {@code ExactScan} takes over.
 */
package nearjoin.join.signatures.cell.search;
