/** How commands print for people: the terminal, tables, units and reports. */
package nearjoin.cli.text;
