/**
 * A sample of the pairs that any rule by roles could find. Some records are drawn as
 * <em>probes</em>, and every office compares its own with those that agree with them in some key.
 * No two roles share a token, so a pair's overlap in each role gives its score under every rule.
 */
@NullMarked
package nearjoin.suggest.pairs;

import org.jspecify.annotations.NullMarked;
