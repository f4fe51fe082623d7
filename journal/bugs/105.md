# 105. Features with an `id` and a property `ID` could not be loaded

- **Found by:** the tester of files and reports.
- **How it showed:** "Exactly one column must be named 'ID'".
- **Cause:** Names were renamed by exact case, and looked up in any.
- **Fix:** An exact name wins. A feature with two different ids is refused until `feature.id` or `properties.id` is chosen.
- **Cost:** Such files, which loaded under the feature's id, now need the option.
- **Test:** `LoadAmbiguityTest`. Seen to fail on 0.4.0.
- **Script:** `reports_geojson_two_ids` exits 0.

Status: fixed
