# Leads on the voters' recovery

| Lead | Outcome |
|---|---|
| One lost manifest may stop all sweeps and erasures | So it does, by the code, and on purpose: any file may belong to that result. It ends when a copy turns up or the run is no longer kept. Erasures are refused meanwhile, and nothing is lost |
| A voter that joined during runs had a `set-aside` folder | [A bug](bugs/233.md) |
| Surviving voters may be unable to move to a new authority | They move through a backup, with [`voter restore --adopt`](bugs/165.md) |
