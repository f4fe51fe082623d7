/** The commands that run a node, and manage members, voters, certificates and credentials. */
package nearjoin.cli.admin;
