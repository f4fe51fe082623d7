/** A file's bytes as text, and that text as entries. */
package nearjoin.client.ingest.files;
