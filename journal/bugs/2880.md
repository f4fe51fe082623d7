# 2880. A workbook's General format in another language made dates of numbers

**Found by** the tester of clients.

**How it showed.** Under the formats `Estándar` and `Standaard`, 1250 became `1903-06-03`. Tests then showed the same for `Yleinen` and `Allmänt`, and `1250owy` for `Standardowy`.

**Cause.** Only `General` and `Standard` were known. In any other word, a letter such as `d` or `y` counted as a part of a date.

**First fix.** One unquoted word was General unless its letters could be a date's. `Umum` still made a date. The same guess made numbers of dates under `ДД.ММ.ГГГГ`, and dates of amounts under `DM 0.00`.

**Fix.** `FormatGrammar` accepts, and guesses nothing. A section is a date if its unquoted words are date codes, if two of them are, or if it has the runs of a date in other letters, as `TT.MM.JJJJ` has. It is a number if it has a place for a digit, or is a listed word for General.
Any other word is refused with its cell. So is a date's code with a digit, as in SAS's `MMDDYY10.`, which the first version took for a number (3860).

**Considered.** Taking every other word for General. `Short Date` and `Datum` would then give day numbers. A list of words is safe now, since one that it lacks is refused and not misread.

**Cost.** A word for General that is not listed, and that the first fix took, is now refused. The list was written from memory, and not checked against each spreadsheet.

**Test.** Rows of `CellFormatTest`, and `aWordThatMayNameADateIsRefused`.

Status: fixed
