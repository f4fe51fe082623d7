/**
 * Says whose a stored file is, so that no node uses or replaces what another wrote.
 *
 * <p>A {@link nearjoin.common.identity.Stamp} names a cluster and an office. A file carries one in
 * its own header, and a folder in a {@link nearjoin.common.identity.FolderStamp}.
 */
package nearjoin.common.identity;
