/**
 * Proposes the offices' maps and the rules for one kind of record, and changes nothing. {@code
 * Suggester} is the whole of it: it has the {@code columns} placed, draws a sample of {@code pairs}
 * through the maps, and fits a {@code model} to those.
 */
@NullMarked
package nearjoin.suggest;

import org.jspecify.annotations.NullMarked;
