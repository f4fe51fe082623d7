/**
 * The spelling of characters, numbers, dates and markup, which rules by fields and by roles share.
 */
package nearjoin.records.spelling;
