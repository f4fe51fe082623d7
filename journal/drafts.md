# How a draft is read

**The problem.** `load` and `sync` respell values in the client, so the node never heard of their options. A check of the very row that was loaded with `--dates dmy` found nothing, and said "Whole": [3202](bugs/3202.md).

## Where the options come from

| Option | Why not, or why |
|---|---|
| `check` takes the options of `load` | A clerk does not know them, and the page and the API would stay wrong |
| Infer them from the saved records | A guess. `2019-04-03` does not show whether it was written `03/04` or `04/03` |
| The date order of the office's roles | It covers only dates, and only rules by roles |
| **`load` and `sync` tell the office** | Chosen. The note lies in the register of sources, so it has a mirror and backups. The node applies it with the loader's own code, which moved to `records.rows` |

A note holds hashes of the fields' names, since a name may be a record's text, and must not outlast an erasure.

## Which table a draft is of

An office can have several tables, and one table can have been loaded in several ways. A draft goes by the notes that have most of its fields.

| If those differ | Why not, or why |
|---|---|
| The newest wins | This was the first design. A file of ISO dates, loaded without options, would bring the bug back for all earlier rows |
| Refuse, and ask for the table | A clerk cannot know which load a future row will be part of |
| **Search each reading, and say so** | Chosen. Nothing is missed, and each partner is true under a way in which the office has saved records |

A note goes only on evidence that its records have been replaced: the same ids or source were saved whole, or one table is all that the office holds. So a wrong option lingers if later files overlap its ids only in part, and until then it can add a partner.

## When a field is misnamed

Nothing shows that `dob` was meant for `born`. Two facts are known: the office has no field `dob`, and a rule reads `born`, which the draft lacks. Together they make the answer not whole. That holds too if the rule could still compare the draft's other fields.
Either alone is only named. A draft may have a new field, and an owner's draft lacks the fields of a rule for deeds.

The office's fields are counted from its live records, on the heap, and brought up to date from what has changed. A stored list would have kept a renamed column for good. A check needs the count only if no note has one of its fields.

## Left

- An office that 0.6.0 loaded has no note until its next load or pass. Nothing stored shows the options, so the changelog asks for one.
- A value that was typed in the source, such as a workbook's date, needed no option. A draft's `03/04/2019` then stays as written.
