/** How the parts of a result become bytes, on the wire and on disk. */
package nearjoin.results.format;
