# Lodging positions between runs

## The problem

The run log learnt an office's position only at a cutoff. If a virtual machine was restored with both copies of its store, a day's
acknowledged writes vanished, and the next run was complete. All of a day's traffic counts toward a night's bytes.

## Options

None but the last was built.

- **Lodge before each acknowledgement.** No window, but an office that is cut off could take no writes.
- **A datagram.** About 90 bytes, but it needs keys of its own, another firewall rule, and retries.
- **A file on one voter.** Saves the log entry, but a check would then need every voter.
- **A budget of lodgements a day.** Bounds the cost, and stretches the window just where a clerk writes all day.
- **One call on the open connection, batched into the run log (chosen).** The office waits 45 s, so a burst costs one call, and none
  if a run takes its cutoff meanwhile. The voter gathers offices for 10 s into one entry, and answers once that is committed.

A lodgement names the logged position that it follows. Otherwise an office that came back rolled back, and took writes while it was
cut off, could overwrite the evidence with a higher number.

## Cost

On real processes a lodgement left 49 s after the write. It was 109 bytes in 4 packets, or 373 with their headers; a connection that
has gone cold adds about 0.9 KB. The entry's cost among the voters was not measured apart from their heartbeats.

So a day that is loaded in one burst costs an office 0.4 to 1.3 KB. One that writes every minute for eight hours would pay about 190 KB.
That is under 1% of a registry office's 30 MB of new records, but several nights' bytes for an office of the stand-in.
