/**
 * The signature protocol's messages. Each class owns its encoding, and begins with its version.
 *
 * <pre>
 * leader to office   PrepareRequest   OfficeStatement   what the office owes at each cut
 * leader to owner    Assignment       a flag            how far to follow each office's chain
 * owner to office    BatchRequest     BatchPage         signatures born, and places that died
 * owner to office    Questions        Answers           longer signatures, and verification
 * leader to owner    Poll             CellStatus        progress, and FindingsPages
 * leader to office   IdRequest        IdAnswers         the ids of matched records
 * leader to office   MemberRequest    MemberAnswers     new block members' ids and tokens
 * </pre>
 */
package nearjoin.join.signatures.messages;
