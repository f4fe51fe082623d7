/**
 * The {@code nearjoin} command. Each subcommand is one picocli class that calls the HTTP API or a
 * tool. Results go to standard output, progress and errors to standard error, and the exit code
 * tells what kind of failure it was.
 */
package nearjoin.cli;
