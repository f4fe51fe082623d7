# 2045. A recursion that is cut inside a function goes unseen

**Found by** a tester of 46065827.

**How it showed.** With `init_connect` calling the view's function, 49 records of live rows were deleted. `--trust-functions` allowed the same.

**Cause.** A function was detected by its look-up in `mysql.proc`, which a session makes only once.

**Fix.** `MariaDbSession` refuses a view or query if the session has made any look-up before. Under `--trust-functions` it reads the rows again under 16 times the limit, in the same snapshot, and refuses if they differ.

**Tried or considered.** Lifting the limit, under which a recursion over a cycle would never end. So the option still takes the operator's word where both limits give the same wrong rows, or where no two readings agree.

**Cost.** A trusted view or query is read twice. A view in a used session needs `--trust-functions`.

**Test.** `SyncMariaDbTest.aRecursionThatIsCutWithinAFunctionDeletesNothing`.

Status: fixed
