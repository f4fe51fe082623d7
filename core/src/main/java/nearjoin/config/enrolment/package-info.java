/**
 * An office's side of its enrolment: the token, the two messages, and the files that result. The
 * package {@code server.enrolment} has the whole procedure.
 */
package nearjoin.config.enrolment;
