/**
 * Finds out what offices' columns hold. Each office's {@link nearjoin.suggest.columns.Profiler}
 * counts the shapes of its values. On a voter, {@link nearjoin.suggest.columns.ColumnPlacer} judges
 * each column by those, by the words and codes that it shares with other offices' columns, and
 * least by its name.
 */
@NullMarked
package nearjoin.suggest.columns;

import org.jspecify.annotations.NullMarked;
