# Whose a file or a process is

## The problem

A check of 0.3.0 found complete runs with wrong pairs, and deleted records. Each case had one root: something was used because
it was in the right place, and not because it could show whose it was.

| Case | What 0.3.0 did |
|---|---|
| A trial cluster's mirror, compacted beyond this office's last write | Took it for the newer generation, and deleted the real log |
| Two offices' working folders swapped, with equal counts of writes | Used them: 0 of 20 pairs |
| A bit flipped in a mapped index during a run | Had checked it once, when it was opened |
| A clone of an office connects to the leader | Asked whichever connection was heard last |

## Stores

A compacted log has dropped its early positions, so the running hash cannot show that it descends from an older log.

- **Compare the versions that both logs hold.** Rejected on paper. Rewriting every record is the usual way to get a compaction,
  and then the two share nothing, whether the older is a stale mirror or a stranger.
- **Refuse every older copy that cannot be proved.** A mirror that comes back from an old disk would then need an operator.
- **Keep every past position.** About 10 bytes a commit, for ever.
- **A stamp of cluster and office on the folder.** Built, but not enough: a trial may share the authority.
- **A lineage in the log (chosen, with the stamp).** One frame with a random number. Putting it in the log's header would change
  every later frame's link, and need a rewrite. As an appended frame it takes the ordinary commit path, so the migration needs no
  argument about power cuts of its own. It is written with the first write and not at the start: otherwise a node that started on
  empty disks would have diverged from its own backup.

The cluster's id is a digest of the authority's key, which needs no configuration. Its price is `restore --adopt`, without which
losing the authority would make every backup useless.

## Working files

An index's checksum was taken from the mapped file after it was written, so a write that the disk had lost was sealed in.
Arrays now end with the checksum of the bytes as they left memory. Checking each block as it is used would put a branch in the
hottest loops, so the office checks all again with its last answer of a pass. Two things were missed at first:

- An office that restarts after the damage would rebuild its index in silence, and then vouch for answers from the damaged one.
  A damaged index of the current pass now ends the pass.
- Damage often makes an owner fail before the last question is asked. A pass that fails asks that question before it gives up.

A bit that flips and flips back between two checks is not seen.

## Clones

- **Tell connections apart by source address and listening port.** Two machines behind one NAT look the same.
- **A random number for each process, in the handshake.** A cloned virtual machine's memory has the same number.
- **Call only over connections dialled to the roster's address (chosen).** It needs no new bytes, and holds in both cases. It costs
  a second handshake where both nodes call. Routes whose answer any copy may give are exempt, which also keeps a token order
  within reach of an office that cannot dial its owner.

That keeps a clone's records out of runs, which is itself a wrong run if the clone acknowledges writes. So a starting node has
another call its address, and stands aside if someone else answers.

That left a clone that starts while nobody answers at the office's address. It took writes after the same grace as an office that is cut off, and runs lacked them.

- **Take no writes until a witness has confirmed this start.** Every office that restarts while its link is down would stop work.
- **Compare `/etc/machine-id` or the host name.** A clone usually keeps both.
- **Remember the first network card's address and the data folder at the last confirmation (chosen).** Only a node for which either has changed must wait for a witness.
  A copy that keeps both, or that was cloned while it ran, still passes for the office until it lodges a position.
