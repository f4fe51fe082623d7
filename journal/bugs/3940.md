# 3940. Short words of a name miss their other spellings

- **Found by:** a tester of revision 3.
- **How it showed:** `JR Okafor` did not agree with `J.R. Okafor` under the role `name`, nor `IBM Corp` with `I.B.M. Corp`. Those missed in 0.6.0 too. `Rowan Timber Co.` against `Rowan Timber Inc`, and `AB Lindgren` against `Lindgren AB`, agreed there.
- **Cause:** Letters without a space are one word. Only those that are also legal forms, such as `AG`, are cut apart. `Co` may be a surname and a first `AB` initials, so they stay ([3301](3301.md)).
- **Fix:** None yet. Each of these was judged by its examples, and not built:

| Option | What it breaks |
|---|---|
| Join dotted letters | `A.L. Okafor` becomes `Al Okafor`, and `J.R. Okafor` shares no initial with `J. Okafor` |
| Cut short words without a vowel | `Okafor Jr` becomes `J.R. Okafor`, and `Ng Wei` becomes `G.N. Wei` |
| Cut them only in first place | `Md Rahman` no longer agrees with `Rahman, Md`, nor `JR Okafor` with `Okafor JR` |
| Go by letter case | Offices that write capitals disagree with the others |
| Drop `Co` and `AB` anywhere, as 0.6.0 did | `Maria Co` becomes `Maria`, and `AB Harker` becomes `KG Harker` |

- **Test:** `RoleAgreementTest.shortWordsAgreeHoweverTheyAreWritten`.

Status: open
