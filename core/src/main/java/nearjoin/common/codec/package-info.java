/**
 * Compact byte and bit codes for messages and files. Every decoder refuses what it cannot trust.
 */
package nearjoin.common.codec;
