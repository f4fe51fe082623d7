/** What earlier releases stored about sources. */
@NullMarked
package nearjoin.records.sources.legacy;

import org.jspecify.annotations.NullMarked;
