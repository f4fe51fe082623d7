/** How the parts of a result become bytes on disk, and the columns that frame an update. */
package nearjoin.results.format;
