/**
 * From a sample of pairs to rules. {@link nearjoin.suggest.model.MatchModel} gives each pair its
 * chance of being a duplicate, with no labels, and {@link nearjoin.suggest.model.RuleSearch} finds
 * the exact joins that come closest to it. No run uses the model.
 */
@NullMarked
package nearjoin.suggest.model;

import org.jspecify.annotations.NullMarked;
