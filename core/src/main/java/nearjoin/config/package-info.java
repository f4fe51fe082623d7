/**
 * The files that operators write: a node's {@link nearjoin.config.NodeConfig}, the {@link
 * nearjoin.config.BootstrapConfig} that all nodes share, and a client's {@link
 * nearjoin.config.ClusterAccess}.
 *
 * <p>Each is JSON with a version. Paths in a file are relative to the file's folder, so a folder
 * can be moved or copied to another machine. People edit these files, so they carry no checksum;
 * unknown keys and bad values are refused instead.
 */
package nearjoin.config;
