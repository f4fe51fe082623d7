# A thousand JVMs on one machine

## The problem

The stand-in has about 85 MB for each office. With the serial collector, the quick compiler, a 64 MB heap and a shared
ahead-of-time cache, an office of 59,000 records still held 111 MB of private memory after a run. A class histogram showed 13 MB live.

## What was tried

A 64-node cluster with 400,000 records in eight of its offices; `Pss_Anon` of that office, one run each.

| | Idle | After a load and a run |
|---|---|---|
| At first | 50 MB | 111 MB |
| Heap free ratios of 15 and 30, shrinking in one step, and no large cached direct buffers | 51 MB | 91 MB |
| The same, a full collection whenever the heap has grown by 8 MB, and no ahead-of-time linking | 46 MB | 58 MB |

The wrong guess was that the free ratios would do. They act only at a full collection, and the serial collector first grows the old
generation to its limit. Hence `HeapTrimmer`. It raised that office's full collections from 3 to 6, at about 50 ms each.
The heap's limit could not simply be lowered: the largest offices need it while they work.

Sharing the cache saves less than its size suggests. Each process dirties 17 MB of it, or 13 MB without ahead-of-time linking.

Threads matter too, since `pid_max` is often 32,768. A lean node has 21 when idle and 24 after a run. It gets four carriers for
its virtual threads instead of two, because they are not preempted, and two busy handlers would leave probes unanswered.

## The launcher

Building in place would replace jars under running nodes. Each build now goes into a folder of its own, under a lock, and a link moves when
it is complete. A class cache made at build time took `--help` from 0.69 s to 0.45 s. It does not hold picocli's classes.

Following the deployment page in three network namespaces, as an unprivileged user with an empty environment, found that the launcher
needed `HOME`. It also showed the JDK's HTTPS server waiting 5 s for a reverse lookup of each client; the page now says so.

## Commits

The first row is `871cd5f`. The free ratios alone were never committed: they came with the trimmer, in `e461161`.
