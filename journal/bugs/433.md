# 433. `load` saves the cut last value of a CSV file whose tail is zero bytes

**Found by** the tester of the clients.

**How it showed.** A file had its full size, but only zeros from the middle of a row's last cell on, as a copy that broke off leaves it. 401 of 1,000 rows were saved, the last with a cut value, and exit 0.

**Cause.** Zeros after a value count as the padding of an old system.

**Fix.** A last row that ends in zeros, with no line break or Ctrl-Z, is refused.

**Limit.** Zeros that begin exactly after a line break still pass for padding. No value is cut then, and the summary gives the count.

**Cost.** A file whose last cell is really padded so needs a line break at its end.

**Test.** `LoadFormatsTest.zerosWithinTheLastRow...`, which fails without the fix. On real processes the load exits 2.

Status: fixed
