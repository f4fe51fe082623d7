# Raft rides on the node's own transport, and reads commit an entry

## The problem

Ratis brings gRPC on a port of its own. That would be a second TLS set-up, and its bytes would escape the byte count, the link shaping and
the simulated faults.

## Options

| Option | Outcome |
|---|---|
| Ratis with gRPC | Not built, for the reasons above. |
| Ratis with a custom `RpcType` | Chosen. Four request types, about 200 lines. The default log appender needs only blocking calls. |
| A hand-written log for simulations | Not built. Real Ratis founds a cluster in well under a second at a 200 ms election timeout, and the simulation then tests the code that ships. The price: Ratis takes up to a second to close, as its log worker polls, and it writes past the simulated disk, so a simulated power cut never tears its files. |

Owning the transport also gave the place for the [admission](voter-admission.md) of voters.

## Reads

The plan was Ratis's `LINEARIZABLE` read. In 3.3.0, `ReadIndexHeartbeats.addAppendEntriesListener` returns at once when the commit index is no
higher than one that a quorum acknowledged earlier. By that source, a leader that is cut off keeps answering until its timer makes it step down,
which rests a promise on a clock. So a read commits an empty entry instead. It costs one sync on a majority: 5 to 20 ms among three voters in one JVM.
Paging through a pinned result costs nothing more.

## What went wrong

- **A heartbeat in every run.** Runs with an empty join took 800 to 950 ms at a 1.5 s election timeout, and now and then 50 to 130 ms. The first guess, a lost
  wake-up in Ratis's appender, was wrong. Before taking a result, a voter waits until it has applied as much as the leader had. That index was
  often one of Ratis's own commit markers, whose commit followers learn of only with the next heartbeat. The leader now names its last entry of ours.
  At the default timeout this would have cost five seconds for each saved file.
- **Stepping down moved nothing.** To replace the leader as a voter, it first stepped down, and the replacement never ended: the lead kept coming back to it, or to nobody. The
  likely cause is that its log, which ends in a commit marker, is always the longest. It now hands the lead to the joining voter by name.
- **An append acknowledged, and not stored.** Found by reading 3.3.0's `NavigableIndices.alreadyExists`, which knows an append under way by its first index alone.
  A second one with that index, such as a new leader's while the old leader's waits for the disk, shares the first one's outcome. `RaftLinkTest` showed it in its third round.
  Turning the feature off would acknowledge a repeat before its sync, so the link now delivers one request at a time.
- **The list of voters fell behind the log.** Ratis notes the voters named in an append, then truncates the entries that it replaces, and drops every list from that index on, the new ones too.
  In seed 7021 a former leader took a whole replacement in one such append, was elected, and logged the old group. Two groups with separate majorities could have followed.
  A late repeat of an append, or of a snapshot, drops newer lists as well. `Follower` delivers a replacing append twice, the first time committing nothing, and strips the late ones.
  Reopening the log after each truncation would have been simpler, but costs the voter its floor at every change of leader.
- **An old disk that never caught up.** After each miss, the leader goes back to the last index that it saw the follower reach, so it steps back only one entry, for ever.
  An old disk that ends in two entries that were since replaced stayed behind until the leader changed. A miss now names the follower's commit index, which cannot miss.
- **A former voter with a higher term** could not be added again: the leader ignores the term of a voter that is joining, and the change never ended. The link passes the term on.
- **A snapshot over a longer log.** Ratis keeps the entries after the snapshot, but tells its writer that the log ends there. If the log had gone another way, it also keeps entries that were replaced.
  `SnapshotInstaller` commits the snapshot's last entry if the log has it, and else cuts the log short first.
- **A wrong guess.** A server that is closing by itself returns from `close` at once, which seemed to risk reopening a locked folder and setting it aside. A test passed without the remedy:
  Ratis tries the lock for five seconds.
- **Defaults that bite.** Ratis shuts down for good after a pause of 60 s, and allocates an 8 MB write buffer. Both are changed in `RatisSettings`.

## Snapshots and the disk

The released log took a snapshot every 1,024 entries, on files of 2 MB. A small cluster logs 2 KB a night, so its disk would have grown for three years, and `scripts/nights` with 20,000 records failed its
check of 2%. Smaller files alone were not enough: at 20 entries a night, a snapshot came every 50 nights. Now it is 16 KB and 256 entries, and one snapshot is kept, since the entries after an older one are gone.
The price is four times as many snapshots, each as large as the whole state. The last 64 entries stay, so that a voter which is just behind is not sent one.

That makes purged logs the usual case, so we read Ratis's source for them first. Each finding below has a test that fails with its remedy taken out. The simulation, with a snapshot every 24 entries, had passed 320 seeds without showing any.

| Finding | Remedy |
|---|---|
| A snapshot holds no voters. Ratis keeps them in a file that it writes after the installation, and reads without a check. A power cut in between, or a lost file, brought back an old group. | The snapshot carries the entry that last named them, and each start rewrites that file from it. |
| The leader sends its newest list with a snapshot. If that lies beyond the snapshot, the next append drops it, which leaves the founders. | The list is stripped, and the snapshot's own is named once it is loaded. |
| A power cut before the purge left an open file that ends before the snapshot. No entry could be appended to it. | A start deletes such files. |
| A power cut between the two renames of an installation left no snapshot, and the log was set aside. | A start moves the old one back. |
| A damaged digest file hid an intact snapshot. | A start writes the digests anew. |
| After a failed write a follower stays up, with the entry in memory. The leader's second try was acknowledged as a repeat. | A repeat waits for the sync, and a failed write reopens the log. |
| No folder is synced for a new log file, or a new term. | Ratis calls the state machine's `flush` before every sync of the log, on leader and follower, and waits for it. That syncs the folder. |
| A leader's snapshot that could not be read threw on Ratis's applying thread. A close under way then waited for ever, while that thread spun. | The voter applies nothing more and reopens its log. That start keeps a snapshot that is too new, and sets a damaged one aside. |

The folder is synced every time. Doing so only when its names change would miss a file that a truncation deleted and made again. On ext4 it took a small synced write from 0.17 to 0.24 ms.
One order is still Ratis's: it purges before a received snapshot's rename is synced. A file system that reorders the two can leave a gap, and that voter then catches up as on an empty disk.

The first test of the wait for a snapshot's loading held up the loading itself, and passed without the wait: a later step blocked on the same lock. It now keeps the loading thread busy elsewhere.

Two suspicions of a later read were wrong. A file's roll does not skip `flush`, since the writer syncs whenever its next task is not an entry. And a restarted sender's voter still counts towards
a quorum, as a test showed: the cache that would keep the old sender's progress is never used while the leader is itself a voter.
That read did find that a leader gave up its lead whenever a new voter never answered: Ratis had dropped that sender itself, along with the change.

## Idle traffic

Three voters at a 1.5 s timeout sent 24 KB in 31 s, TLS included. Heartbeats scale with the timeout, so the default of 10 s comes to about 7 KB a minute by arithmetic.
That proved too much for a small cluster: see [nights.md](nights.md#idle-traffic).
