/**
 * Gives offices certificates for keys that never leave them.
 *
 * <p>One voter, which the operator chooses, holds the authority's folder. An admin has it invite an
 * office, and hands the token over. The office makes its keys, knows that voter by the key hash in
 * the token, and only then shows the token's secret. The voter signs for the names that the admin
 * gave, and makes the office a member. Later the node asks for new certificates over its own mutual
 * TLS, so a retired or revoked office gets none.
 *
 * <p>The authority's keys are not replicated, and an invitation is a file on that voter. With a
 * single writer, a token works once without the run log, and founders can enrol before there is a
 * quorum. While that voter is down, only enrolments and renewals wait.
 */
package nearjoin.server.enrolment;
