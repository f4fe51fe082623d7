# Leads on the voters' recovery

| Lead | Outcome |
|---|---|
| One lost manifest stopped all sweeps and erasures | Fixed. Only files of pages can be parts of that result, so a sweep keeps those and deletes the rest. An erasure sets them aside, and its receipt names the folder. `SweeperTest` |
| `restore --adopt` and the mirror's copy of the roster | Fixed; by the code. One that broke off could leave the old cluster's roster in folders that the new one's node starts on. The copies now go before the folders change hands. `ForeignFilesTest` |
| After one exception in `Follower.rewrite`, a voter never stood for election again | Fixed; by the code. It reopens its log once it hears from a leader. At once would be worse, since a starting voter cannot vote without one. `RaftLinkTest` |
| `voter trust` may forget lodged positions | It ends an epoch, so [the offices lodge them again](bugs/267.md) |
| A voter's office reported its position only to itself, also while it could log nothing | Fixed. It turns to the other voters after a second. `LodgedPositionsTest` |
| A voter that joined during runs had a `set-aside` folder | [A bug](bugs/233.md) |
| Surviving voters may be unable to move to a new authority | They move through a backup, with [`voter restore --adopt`](bugs/165.md) |
