/** What has become of the records of a confirmed duplicate in later runs. */
package nearjoin.cluster.verdicts.findings;
