/** The commands that start runs, read their results, and say what counts as a match. */
package nearjoin.cli.runs;
