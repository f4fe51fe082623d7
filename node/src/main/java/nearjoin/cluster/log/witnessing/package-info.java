/** The leader's part in the rule of {@link nearjoin.cluster.history}, and its messages. */
package nearjoin.cluster.log.witnessing;
