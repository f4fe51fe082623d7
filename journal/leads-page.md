# Leads on the page and exports

- `ComparedRecord.fetch` and `Downloads.take` were bugs: [221](bugs/221.md) and [222](bugs/222.md).
- Fields under `export --fields` pass through the same guard as ids and notes, so they shared [117](bugs/117.md) and its fix. `ExportEndpointsTest` has such a field.
