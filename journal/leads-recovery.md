# Leads on the voters' recovery

| Lead | Outcome |
|---|---|
| One lost manifest stopped all sweeps and erasures | Fixed. Only files of pages can be parts of that result, so a sweep keeps those and deletes the rest. An erasure sets them aside, and its receipt names the folder. `SweeperTest` |
| `restore --adopt` and the mirror's copy of the roster | Fixed; by the code. One that broke off could leave the old cluster's roster in folders that the new one's node starts on. The copies now go before the folders change hands. `ForeignFilesTest` |
| After one exception in `Follower.rewrite`, a voter never stood for election again | Fixed; by the code. It reopens its log once it hears from a leader. At once would be worse, since a starting voter cannot vote without one. `RaftLinkTest` |
| `voter trust` may forget lodged positions | It ends an epoch, so [the offices lodge them again](bugs/267.md) |
| A voter's office reported its position only to itself, also while it could log nothing | Fixed. It turns to the other voters after a second. `LodgedPositionsTest` |
| `accept-loss` just after `voter restore` may reuse an incarnation | By the code it can, if the office also loses its note of an earlier loss before it has logged that again. The earlier loss is then not stated, and the running hash still tells the histories apart. Not reproduced |
| A logged position from before the store's last compaction counts as no loss | True, by the code. It takes voters that have gone back, and nothing is left to compare with. Not reproduced |
| `FirstLeaderTest` failed once in CI | The test cut the first leader off before the third voter had heard it, and that one rightly waited. It now holds the election back until all may vote |
| Eight of 200 simulated seeds ran out of time, at a load of about 200 on 32 cores | No wrong result or lost write. Seven were under way together. In the one that was read through, followers took a second to answer, against an election timeout of 300 ms. All eight passed when they were run again |
| A voter that joined during runs had a `set-aside` folder | [A bug](bugs/233.md) |
| Surviving voters may be unable to move to a new authority | They move through a backup, with [`voter restore --adopt`](bugs/165.md) |
