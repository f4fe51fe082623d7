/**
 * What a verdict is, the events of its history, and how to read them as of one moment.
 *
 * <p>An assignment goes with the verdict that it was made on, or else shows only where no verdict
 * does. A verdict under fewer fields, or another tokeniser, hides an earlier one only where both
 * hold. A withdrawal ends its verdict under all settings. If an interim result holds a record in
 * two versions, a cluster's verdict is about the newer.
 */
package nearjoin.verdicts.model;
