/**
 * Reads Excel workbooks. A sheet has titles, totals and second headers just as its CSV export does,
 * so it is turned into such text once, and the reader of CSV does the rest.
 */
package nearjoin.client.ingest.workbook;
