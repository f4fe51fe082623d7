/** One exception type, with a stable code that survives the wire, the HTTP API and the CLI. */
package nearjoin.common.error;
