# Retries that cannot undo a write

## Problem

A client that hears nothing must try again, and writing the same content twice changes nothing, so retries looked safe.
They are not. A paused node's kernel still accepts connections and buffers small requests. On waking, the node finds an abandoned
`PUT x=1` beside its retry. It may serve the retry, acknowledge it, acknowledge the client's next write `x=2`, and only then serve the
abandoned attempt. An acknowledged write is undone. This was found by reasoning about SIGSTOP, not by a failure.

## Options

| Option | Why not, or why |
|---|---|
| A deadline in each request | Safety would rest on two machines' clocks |
| Compare-and-set on the record's sequence number | Clients would have to read before they write; no use in bulk |
| A session with a rising counter | State for every client, and one request at a time for each session |
| Durable idempotency keys | A second synced write for each request |
| **A key and an attempt number; the node remembers only keys that were retried** | First attempts cost a read lock and a look-up in a map that is nearly always empty |

Memory is enough: a restart closes every abandoned connection. A retry takes the write side of a lock before it starts, so an
earlier attempt has either finished its current batch or will write no other. A call that the client gives up on altogether stays in
doubt, as with any database.

## A frozen voter

A long timeout makes `status` hang for a minute on a paused voter, just when an operator needs it. A short one cuts off calls that
rightly take long, such as waiting out an election. So after 3 s without an answer the client asks the same node for `/ready`.
Any answer means that it is alive, and the client waits on; 3 s more of silence sends the call to the next voter.

## Truncated streams

The JDK's server writes the final HTTP chunk when a response body is closed, and `try (out)` in a failing handler would close it.
A partial list of pairs would then look whole. Handlers therefore get a stream whose `close` does nothing; only a normal return ends the body.
The server's source showed one more trap: it cuts the connection when a handler throws an `Exception`, but leaves it open on an `Error`.
On the other side, the JDK client's body stream has no read timeout, so the client subscribes to the body itself.

## Commits

The losing options have no figures and no commits.
