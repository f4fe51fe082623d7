# Leads about writes and `sync`

| Lead | Outcome |
|---|---|
| `SourceEndpoints.loaded` accepts any sequence | [A bug](bugs/223.md) |
| Users under `--row-security` share a source's name | The cause of [64](bugs/64.md), and mended with it |
| A batch of `load` or `sync` lands late | The cause of [16](bugs/16.md): every batch takes a fencing token |
| A passing fault of the database exits 2 | [A bug](bugs/204.md) |
| `--replaces` with a broken pass | The register remembers what was replaced, so the next pass finishes without the option. For records of 0.4.0 it was [a bug](bugs/254.md) |
| Two passes of one source overlap | [A bug](bugs/255.md) |
