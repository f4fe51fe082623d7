/** What a verdict is, the events of its history, and how to read them as of one moment. */
package nearjoin.cluster.verdicts.model;
