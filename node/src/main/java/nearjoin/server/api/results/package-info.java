/** The endpoints of runs, their settings, their results and verdicts. */
package nearjoin.server.api.results;
