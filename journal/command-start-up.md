# Starting a command

A look-up of one record's partners took 0.11 s over HTTP, but 0.8 s as a command, and 1.2 to 2.7 s on a busy machine. Nearly all of that was
start-up, which used 1.3 s of CPU. The class cache had been recorded from `--help`, so it held neither Jackson nor the HTTP client nor TLS:
2,342 classes were still loaded from jars. The launcher's look for changed sources was a suspect, and was left as it is.

Medians of nine `partners` commands on two cores:

| Step | Seconds | CPU seconds |
|---|---|---|
| Before | 0.78 | 1.25 |
| A cache recorded from real commands, and only the named command given to the parser | 0.62 | 1.13 |
| **And no optimising compiler** | 0.41 | 0.65 |
| And the serial collector | 0.39 | 0.61 |

The serial collector was left out, since it would clash with one chosen in `NEARJOIN_JAVA_OPTS`. Of the 240 classes that are still loaded, nearly all are
picocli's, which the cache does not take. They cost about 0.1 s.

The first rehearsal ran against a scratch cluster. That added 5 s more to a build, and spoke plain HTTP, which no deployment does. It now runs against a
stand-in HTTPS server in the same process. Over HTTPS a look-up went from between 0.9 and 1.2 s to 0.55 s.

We assumed that the JVM refuses a cache once a jar has changed. JDK 25.0.3 does not: with a one-class jar replaced, it ran the old class. A checkout is safe,
as each build has its own folder, but a release can be unpacked over an older one. So the launcher passes over a cache that is older than any jar's change time.

## Commits

The first row is `ef26c44`, and the chosen one `a1c73b6`. The serial collector and the rehearsal against a scratch cluster were never committed.
