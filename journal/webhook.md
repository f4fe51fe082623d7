# The webhook

**Problem.** Another system could learn of a run's end only by polling. A message must arrive at least once, also if the leader dies between the publication and the post.

## Where a message waits

| Option | Outcome |
|---|---|
| The run's driver posts after it publishes | Loses the message with the leader. Runs also fail through entries that no driver logs: a retirement, an erasure, an accepted loss, a restore |
| A logged cursor, "told up to run N" | Overlapping runs end out of order, and an interim result is gone once it is replaced |
| **An outbox in the log's state** | Chosen. After each entry it looks which of the runs that were open have ended, so a future way to end a run needs no hook |

It costs two entries for each message: a barrier before the post, so that a deposed leader posts nothing to a removed address, and the receipt. A cluster without a webhook has no field for it, and its digest stays that of earlier releases.

Strict order was the first plan. But a receiver that refuses one type, such as `run.interim`, would then never hear of another run. So each message has its own pauses, and the convention promises no order anyway.
The convention suggests giving up after three days. We never do, since a night makes one message, and only bound the outbox at 1,000.

A failure's reason is left out. It is free text from any exception, so nobody could promise that it never quotes a record.

## Where the secret is

It is the first secret that the voters must hold in the clear: of credentials they have only hashes.

| Option | Outcome |
|---|---|
| A file on each voter | A copy that nothing reconciles, and a replaced voter lacks it |
| Ed25519, with each voter's own key | No shared secret, but the receiver must follow every change of voters |
| In the run log, and so in backups | A backup would become a signing key, a restore would revive a secret that was replaced because it leaked, and a rehearsed restore would post signed messages to the real receiver |
| **In the run log, and removed from backups** | Chosen. A restored cluster keeps collecting messages, and `status` warns until an admin sets the secret again |

The caller makes the secret, as with credentials, so a repeated `PUT` is harmless and no answer holds it. The trail notes the body of every admin's call, and would have kept the secret for good. This route names the one field that it may note, so a misspelt `secret` is not noted either.

Addresses are not filtered: only an admin sets one, the usual receiver is on the registry's own network, and nothing but the status of an answer is ever shown.
