# Enrolling offices, and where the authority's key lives

## The problem

The admin made every office's private keys, wrote its `node.json` by a shell loop, and sent the folder out. Every 730 days the same again, 600 times. The admin's machine held every key of the cluster, and a
missed renewal stopped all runs.

## Where the key lives

None of these was timed: the choice rests on what each exposes and needs.

| Option | For | Against |
|---|---|---|
| Off all nodes, with requests and certificates carried as files | Nothing online can make a node | Two hand-overs for each office, and again at each renewal. Not one command |
| A signing service on the admin's machine | The key stays where it was | One more server, port, certificate and trail, which must be up whenever any office renews |
| On all voters, with tokens in the run log | Survives a voter's loss | The key is in every snapshot and backup. Founders could not enrol, since there is no quorum without them |
| **On one voter that the operator names** | Uses that node's API, credentials, trail and mutual TLS. With one writer, "works once" is a file | Enrolment and renewal wait while it is down. Whoever takes that machine can make nodes |

A voter can already add members, read any record through a comparison, and erase. So the key adds little to what its theft gives, except that the roots cannot be revoked. The first option stays, for those who want it.

## Smaller choices

- **The token pins the voter's key, not the root.** The HTTPS root names every office's host, so with 600 it is too long to paste. A pin also works if the voter's certificate is from another provider. It does not work behind a proxy that ends TLS.
- **A renewal keeps the keys.** New keys would mean replacing two files as one, and a power cut between them would leave a node that cannot start. It would also void the pins of open tokens. The cost is that a key is changed only by enrolling again, and that revoking one certificate must revoke all with its key.
- **The office saves its keys before it uses the token, and the voter saves its answer.** A lost answer is then fetched again. Signing anew for a repeat would have let a used token undo a revocation.
- **The voter chooses all names.** The office's name is the token's, and the host is the roster's. At a renewal, a server certificate keeps its other hosts only if it has that one, since anyone can show a voter's certificate.
- **Calls with a wrong secret are not in the trail.** Each entry is synced, so strangers could fill the disk.
- **Renewal is tried once a day.** By arithmetic, hourly handshakes of 600 offices with three voters that hold no authority would move more than a night does.

## Tried from the manual

Five network namespaces: three voters and an office behind 10 Mbit/s, and an admin's machine behind 2 Mbit/s, with Chromium adding 80 ms to each request. 200,000 `national` records with two clusters of 500, on a busy machine, one try each.
The nodes ran from the launcher, not under systemd.

| Step | Seconds |
|---|---|
| `office invite`; `enrol`; `office renew` | 1.4 to 2.3; 2.2 to 2.9; 1.8 |
| Loading the page; signing in | 0.9 to 1.3; 0.3 to 1.1 |
| A filter, a verdict by key, an assignment, findings, charts | 0.2 to 0.4 |
| One verdict for 481 clusters | 0.4 |
| 115,000 pairs as CSV; as JSON Lines | 23; 56. With gzip, 2.9; 3.3 |

All exports opened in pandas with the expected rows, and the CSV files in sqlite3. The trial found five things:

- Exports were not compressed.
- Only the API could erase a note.
- A cluster that had lost a record was labelled "new".
- The launcher's `find` complained when `sudo -u` left it in a folder that it could not read.
- Reading the code for a second enrolment showed that it replaced an HTTPS key from the office's own provider.
