/** What all commands share: how they reach a cluster, their failures and their exit codes. */
package nearjoin.cli.command;
