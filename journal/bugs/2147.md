# 2147. Suggested rules publish an owner's details

**Found by** a tester of 46065827.

**How it showed.** An owner had seven records in one office. `rules suggest` put her birth date, phone and e-mail address under `none`. Every role could then read them, no erasure removed them, and her pairs were missed.

**Cause.** `ColumnCounter` took any code or date for a placeholder if six sampled records shared it and the others were unique.

**Fix.** Only values of a closed list leave an office: `Placeholders` has stock phrases, repeated or counted digits, and the first and last days of common calendars. The leader filters again, since an office of an earlier release still sends others.

The first list lacked `none@none.com` and `+1 999 999 9999`, so suggested rules paired strangers by them. The tester of this fix found that, and both forms are now listed.

| Considered | Why not |
|---|---|
| Demand that the sharing records have different names | A family's phone or a solicitor's address would still travel |
| Name the value by a keyed hash | Every office needs the key, and a phone number or date is soon guessed. The owner's pairs would still be missed |

**Cost.** An office's own placeholder, such as its switchboard's number, must be added by hand. Rules that were published stay in the trail.

**Test.** `PlaceholdersTest`.

Status: fixed
