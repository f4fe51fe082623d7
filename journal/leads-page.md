# Leads on the page and exports

- `ComparedRecord.fetch` and `Downloads.take` were bugs: [310](bugs/310.md) and [311](bugs/311.md).
- Fields under `export --fields` pass through the same guard as ids and notes, so they shared [117](bugs/117.md) and its fix. `ExportEndpointsTest` has such a field.
