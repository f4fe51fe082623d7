/** The records of a JSON file, in any of its layouts. */
package nearjoin.client.ingest.json;
