# 93. A GeoJSON collection whose `type` came last was taken for one record

- **Found by:** the tester of files and reports.
- **How it showed:** One record held all features.
- **Cause:** A pattern over the first 4,096 characters decided.
- **Fix:** `JsonOutlines` reads ahead through each outermost object. A collection among other records is refused.
- **Cost:** Such files are parsed twice.
- **Test:** `LoadAmbiguityTest`. Seen to fail on 0.4.0.
- **Script:** `reports_geojson_member_order` exits 0.

Status: fixed
