/**
 * Files that must survive a power cut, behind an interface that tests can make fail.
 *
 * <p>{@link nearjoin.common.disk.Disk} holds the few operations on which durability rests. {@link
 * nearjoin.common.disk.SealedFile} builds on it the one way in which nearjoin saves a whole binary
 * file: named by a {@link nearjoin.common.disk.FileFormat}, checksummed, and either fully there or
 * not at all. Text that people and other tools read goes through {@link
 * nearjoin.common.disk.PrivateFiles}.
 */
package nearjoin.common.disk;
