/**
 * Who belongs to the cluster: the roster, its changes, and which process speaks for a member.
 *
 * <p>An office that is no member takes no writes, and obeys none of the cluster's credentials. One
 * that missed its retirement finds out at its next contact with a voter, and asks after six hours
 * without any.
 *
 * <p>An office whose voters have all been replaced asks those of its founding file, the member that
 * calls it, and a few others. It takes their word only while no voter that it knows answers.
 */
package nearjoin.server.node.membership;
