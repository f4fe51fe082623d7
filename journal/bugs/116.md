# 116. Any record can be read in full without an entry in the audit trail

**Found by** the tester of access.

**How it showed.** `POST .../differences` gave whole records, and `trail` had nothing.

**Cause.** Each handler had to remember to note what it shows, and nothing checked that.

**Fix.** The call notes the ids of the records that differ before it sends them. The voters' backup is noted too. Listing ids and digests shows no text, and is not noted.

**Cost.** Differing records are read twice, and a reload that meets many adds their ids to the trail.

**Test.** `TrailOfEveryCallTest` makes every call of the OpenAPI document in every role, and demands an entry wherever a planted word comes back. A new read fails it until it has a sample that succeeds. It was written after this fix. `access_records_read_without_trail` exits 0.

Status: fixed
