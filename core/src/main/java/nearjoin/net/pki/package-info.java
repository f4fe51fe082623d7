/**
 * Certificates and keys. A cluster's authority has two roots. One signs the nodes' Ed25519
 * certificates, which are as small as X.509 allows, since every handshake carries two. The other
 * signs P-256 certificates for HTTPS, because browsers take no Ed25519. Neither kind can stand in
 * for the other.
 *
 * <p>Only issuing needs Bouncy Castle. A running node reads its files with the JDK alone.
 */
package nearjoin.net.pki;
