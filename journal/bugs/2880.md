# 2880. A workbook's General format in another language made dates of numbers

**Found by** the tester of clients.

**How it showed.** Under the formats `Estándar` and `Standaard`, 1250 became `1903-06-03`. Tests then showed the same for `Yleinen` and `Allmänt`, and `1250owy` for `Standardowy`.

**Cause.** Only `General` and `Standard` were known. In any other word, a letter such as `d` or `y` counted as a part of a date.

**Fix.** A section that has one unquoted word and no place for a digit is General, unless the word could be a date's code, as `yyyymmdd` is. A list of words was not used, since each one that it lacked would still give dates.

**Cost.** A Latin word must have five letters, one of them `l`, `n` or `r`, and no doubled letter of a date.

**What remains.** Other words, such as the Indonesian `Umum`, still make a date.

**Test.** Rows of `CellFormatTest`. Nine failed without the fix. `generalInIndonesianIsNoDate` is expected to fail.

Status: open
