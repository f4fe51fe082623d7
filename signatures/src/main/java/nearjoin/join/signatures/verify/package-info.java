/**
 * Decides candidate pairs exactly, for a few bytes for each token in which they differ. The owner
 * asks each record's home by itself, so the two homes need never be up together.
 *
 * <p>Each office first drops the tokens that the signatures show the other to lack. If no other
 * difference is known, each answers with 64 bits of the SHA-256 of what it keeps, and equal digests
 * decide the pair.
 *
 * <p>Otherwise the owner asks both for a few 2-byte power sums of their tokens. Adding them cancels
 * the common tokens, and gives a polynomial whose degree d is a lower bound on the remaining
 * distance. Both offices remove its roots, and send the digest of the rest. If the digests agree
 * and d tokens were removed, that distance is exactly d. A false pair would take a collision of the
 * 64 bits.
 *
 * <p>Where many pairs are in doubt, only one of the records that should agree sends its digest. The
 * others' offices get its last few bits, and confirm 128 digests at a time with one 128-bit hash.
 *
 * <p>In any other case the owner fetches both token sets. If one office is away, it fetches the
 * other's at once, so the two need never be up together. When pairs that wait for absent offices
 * fill an owner's room, they move to its disk, with all that has been answered about them.
 */
package nearjoin.join.signatures.verify;
