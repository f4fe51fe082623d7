/** The records of a CSV file. */
package nearjoin.client.ingest.csv;
