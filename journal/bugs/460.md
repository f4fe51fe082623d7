# 460. A whole JSON table was saved as one record

**How it showed.** Under `--row-numbers`, a table by keys, by columns or in pages gave one record for each object, with exit 0.

**Cause.** The guard knew only a lone object with a list of objects, in a `.json` file.

**Fix.** `NestedTable` tells a list of objects or rows, an object of only objects or lists, and lists of one length. Under `--row-numbers` any record with one is refused, as is a `.json` file of one object. `--all-rows` says that they are records.

**Tried or considered.** Unwrapping would guess which list holds the records. Refusing every nested value would stop ordinary records with an address.

**Cost.** A record with a list of owners needs `--all-rows` under `--row-numbers`. For pages that each have an `id`, see [548](548.md).

**Test.** Rows of `LoadAmbiguityTest`.

Status: fixed
