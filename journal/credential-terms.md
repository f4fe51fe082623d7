# A credential's terms, and its renewal

Bugs [16](bugs/16.md) and [454](bugs/454.md) both need a fact on each credential: whether it must show fencing tokens, and whether and for how long it may renew itself.

**One optional field, `terms`.** Its absence means what 0.5.0 did: plain writes. So no stored credential is migrated, and the digests by which offices compare their copies stay the same.
A voter of 0.5.0 would drop the field and diverge, so an entry that has it needs cluster version 3. A file that has it gets version 2, which 0.5.0 refuses by name; one without it stays at 1.

| `credential add` during an upgrade | Verdict |
|---|---|
| Refuse it until the last node is upgraded | That may take days, and a stolen credential must be replaceable at once |
| Log the terms, and let old voters drop them | The voters diverge |
| **Make it as 0.5.0 would, say so, and name it in `status`** | Chosen. A limit that was asked for in words is refused instead |

**A renewal stays under one name.** With a second name, as the manual advised, revoking the first would leave alive a successor that a thief had made. Former secrets hang on the credential, so one revocation ends them all.
The entry names no role and no office, and so cannot widen them. It names the secret that asked, and the log checks that this is still the newest, so a late one neither undoes a revocation nor takes over a name that was given out again.

| How `sync` goes on | Verdict |
|---|---|
| The same secret with a later expiry | Needs no writable file, but a copy that once leaked would work for as long as the feed runs |
| A new secret in a state folder, beside the operator's file | A local copy that nothing reconciles: other users of the file would expire, and `status` would no longer warn |
| **A new secret in the same file** | Chosen. The unit's file moves to a folder that the service may write |

The next secret is on disk before the cluster hears of it, so a crash or a lost answer loses nothing. It needs no lock: the log takes one successor of a secret, and the loser reads the file again.

**Left.** Restoring the voters from a backup forgets later renewals, as it does later credentials; the feed then stops with a refusal, and an admin renews it. A credential of 0.5.0 does not record how long it was made for, and renews for 365 days.
