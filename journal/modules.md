# Modules, and the time of the tests

**The problem.** One Maven module had 202,458 lines. Any test rebuilt and linted all of them, which took 274 s on one core, and the folders showed nothing of the design.

## The cut

The packages were already in layers, so none had to change. Five unused imports pointed upwards, and were all that stood in the way.

| Question | Options | Chosen, and why |
|---|---|---|
| Where the interface of a join lives | In `core`; in `results`; by itself | By itself. It needs results, and `loader` should see neither |
| Where a test lives | With its package; all in one module | With its package, unless it needs a higher module, a node, a Raft server or a browser. 479 of 946 files went to `system-tests`, in their own packages |
| Helpers of tests | A module of their own; test jars | Test jars. Helpers use the package-private parts of what they fake |
| The linters | Before the tests; beside them | Beside them, in `target/lint`. They then skip unchanged modules, and never take unlinted classes for linted |
| The posting protocol | Its own path in `RunDriver`; an adapter | `PostingJoin`, which waits for the cutoffs itself. `Protocol` says what each supports |

`RunControl` stayed in the `join` module, since [mornings](mornings.md) will save files through it.

## The time

All classes but one took 5,113 s in all, on a machine with a load of 60 to 150. The one was `SimulationTest`, which had not ended after 34 minutes in its one JVM.

We split it into four classes with the same seeds, and had them begin first (`010b15a8`). Each then took about ten minutes on a busy machine. But six cold JVMs took the load from 37 to 197, and the first seeds found no quorum under the simulation's election timeout of 150 ms.
Of 200 seeds, 26 and 20 failed in two classes, all among the first 36. We undid the split. The next try should run the classes last, in JVMs that are warm.

`./test quick` took 150 s from a clean checkout on 32 cores, beside the linters. A module's tests hold up the next module's build, so most cores stood idle.

## What went wrong

- A module without classes of its own still puts that folder on the class path. The tests that pack the class path into jars failed on it.
- Maven's quiet mode hid the warning that failed the linters, and showed only that there was one.
