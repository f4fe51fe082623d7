# Founding

## The problem

Voters began a run log whenever all of them were empty. That is right on the first day, and wrong after a disaster, and nothing on the disks tells the two apart ([335](bugs/335.md)).
Three rounds of fixes had added evidence: asking voters, asking members, and a roster beside the key. Each left a case in which the evidence was lost too.

## Options

| Option | Verdict |
|---|---|
| An id or a one-time marker in `founding.json`, or beside the key | It outlives the loss of the disks, or comes back with the configuration, and founds again |
| Let empty voters elect a leader, and hold back only the first entry | The smallest change. But their unfounded log lies in a later epoch, and two such logs outvote a real one whose disk was only unmounted |
| Empty voters elect nobody until an operator's call reaches each | Chosen. The permission is in memory, so it ends with the process |

An only voter elects itself without asking anyone, so it opens no log until the call. At first it opened one and held back only the first entry. But when it then named other voters, those could take its empty log for the cluster's.

## Decisions

- **The entry is of a new kind.** An older voter would ignore new fields of the old entry, and hold another state. At an unknown kind it halts.
- **Three kinds of founding.** A first one is refused if any node that answers has a roster from a run log. `--anew` lifts that. A restore founds by itself, and refuses runs and reads until the backup is in, since "no run is complete" would be a wrong answer.
- **A restore keeps the new id.** What is numbered by the run log may be numbered again after a restore, so whatever must never repeat includes the id.
- **Offices do not pin the id.** A pin would need a second act after `--anew` at every office. They take a roster only from voters that they know, and their positions are checked by content.
- **The note of which log a disk has followed stays.** The plan was to replace it by the id. But the id is in the log, so a foreign log brings its own, and the note beside the folder is still what shows that.
- **`cluster up` founds once.** A file in the folder says that this has not happened yet. On emptied voters it stops with the voters' message.

## An only voter

It cannot be moved or replaced ([334](bugs/334.md), [414](bugs/414.md)), so backup and restore had to become a real way out.

| Way to other voters | Verdict |
|---|---|
| Edit `founding.json`, delete every `roster` file of the new voters, and start them with all other offices stopped | What the runbook said. Nobody can stop 600 offices |
| Grow from one voter to three within the log | The only voter's old machine is then a quorum of the same log again |
| The emptied only voter names the next voters, `voter restore --voters` | Chosen. Every office already takes a roster from it, and it has no log at that moment |

Refusing to found one voter with three or more members, unless an option confirms it, was planned too. With this way out the mistake costs one restore, so there is no such option.
