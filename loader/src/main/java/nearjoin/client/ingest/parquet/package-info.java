/** Reads Parquet files. */
package nearjoin.client.ingest.parquet;
