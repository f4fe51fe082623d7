# 94. Features with null properties all paired at 1

- **Found by:** the tester of files and reports.
- **How it showed:** Their only token was `Feature`.
- **Cause:** A feature was recognised only by an object of properties.
- **Fix:** Null, missing and `[]` count as none. `bbox`, `crs` and `geometry_name` are left out.
- **Cost:** None.
- **Test:** `LoadAmbiguityTest`. Seen to fail on 0.4.0.
- **Script:** `reports_geojson_null_properties_pair` exits 0.

Status: fixed
