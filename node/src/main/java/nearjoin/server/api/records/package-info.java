/** The endpoints that write, read and erase an office's records. */
package nearjoin.server.api.records;
