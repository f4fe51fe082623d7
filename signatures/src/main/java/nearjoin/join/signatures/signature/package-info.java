/**
 * A record's signature: its size, and the coarse ranks of its first tokens in the shared order.
 * Offices make signatures and owners compare them, so both ends share these types.
 */
package nearjoin.join.signatures.signature;
