/** Fork and join on virtual threads, and a pool of real threads for long computations. */
package nearjoin.common.concurrent;
