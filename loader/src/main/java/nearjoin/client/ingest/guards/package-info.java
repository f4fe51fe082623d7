/** Checks that stop a load which would misread values, or undo later changes. */
package nearjoin.client.ingest.guards;
