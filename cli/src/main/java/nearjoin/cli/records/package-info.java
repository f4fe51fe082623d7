/** The commands that put an office's records in, take them out, and back them up. */
package nearjoin.cli.records;
