# Clusters that grow

**Problem.** A verdict was found only on a cluster with exactly its records. One more copy of a deed therefore took all 8 confirmed findings of its cluster off the clerks' lists, although none of the 8 had changed.

| Option | Outcome |
|---|---|
| Log a verdict for each pair when a cluster is judged | A block of 50,000 has a billion pairs |
| When the verdict lapses, log which members are unchanged, by the results' 32-bit digests | A second way to decide "the same tokens", which needs the judged run to be kept, and has no answer for interim results or other settings |
| **Find the judged records as a part of a larger cluster** | Chosen. Only the search for a subject changes. Carrying, pending, erasure and rules apply to a part as to a whole, nothing new is stored, and verdicts that lapsed this way under earlier releases return |

We meant to do this for confirmations alone. But if the grown cluster is then marked *distinct* and grows again, that verdict would lapse and the overruled confirmation would come back. So every verdict holds as a part, and the larger part comes first.
*Unsure* on the whole decides nothing, since it most likely means the new member.

**Limits.** A verdict's digest is a sum over its records, so a part holds whole or not at all: a member that is edited or leaves still reopens the others. At first, a confirmation of an unchanged part counted again once an overruling verdict had lapsed in that way. That was [a bug](bugs/850.md).

A part has no row in the export of verdicts, which names a cluster by its number and would pass for a verdict on the new member too.
