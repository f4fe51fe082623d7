# Leads on hangs and crashes

Testers of 46065827 left these without a script. Those with a number were reproduced. The others were only read, unless a line says more.

| Lead | Outcome |
|---|---|
| With all hubs unfit, a cell stays on one | [2361](bugs/2361.md) |
| Two brief failures count as one absence | [2362](bugs/2362.md) |
| A schedule is set through a fast clock | [2363](bugs/2363.md) |
| Writes wait for a hung disk | [2364](bugs/2364.md) |
| Steady joins let no run complete | [2365](bugs/2365.md) |
| `ResultOld` is silent before a first result | [2366](bugs/2366.md) |
| An `Error` ends a cell's thread | [2367](bugs/2367.md) |
| A holder vouches for an older run | [2368](bugs/2368.md) |
| Stale pages of amendments | [2369](bugs/2369.md) |
| `status` shows a budget under rules | [2371](bugs/2371.md) |
| An office that restarts under a leader with a hung disk takes no writes | Ended by [2125](bugs/2125.md). On real processes it refused writes for 47 s, and then took them |
| An owner's hung disk holds checks | They now end when the node counts as absent: [2124](bugs/2124.md) |
| `RankOrder.place` gives a clause's words one rank | It may. Repeated ranks no longer stall a join: [2127](bugs/2127.md) measured that case |
| `AnchorJoin.hasPassage` | It only chooses a slower search, which ends |
| 50 drafts took 52 s where the asker held 40,000 near-copies | Slow. The asker now stops reading once an answer is cut: [2128](bugs/2128.md). Not timed again |
| Two offices with one parcel code make a night dear | Slow. The night completed |
| A failed run's report has an empty `cutoff` | By design. It has no result that a cutoff could describe, and the run log drops what grows with the offices |
| After two failed first runs, one write resends an office | Gone from cluster version 4: [2205](bugs/2205.md) |
| A hub's short restart costs it its cell | Slow. The standby completes the run |
| A lost hub costs a resend while its copy is unfinished | Slow. Within a site, a copy is now finished after the run: [2142](bugs/2142.md) |
| Time cliffs: rules on a word or two, drifted blocks, small heaps | Slow. A client now waits for a filter over billions of pairs: [2651](bugs/2651.md) |
| The profile `owners` moves over a tenth | Only [under rules](roles-and-suggestions.md#benchmark-owners), for which no tenth is promised. By words it [moved 6.5%](standbys.md#copies-and-the-tenth) |
| A flood closes connections without a 503, and no limit counts a refused request's slow body | Overload. The call ends, and a refused request has its answer before its body is read |
| Under postings, four stops of an owner fail the run | The run says why, and the next starts afresh. Owners there still do not count all their memory, so one that is too small needs more heap or the default protocol |
