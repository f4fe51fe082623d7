# 3940. Initials that are run together miss their dotted spelling

- **Found by:** a tester of revision 3. 0.6.0 has it too.
- **How it showed:** `JR Okafor` did not agree with `J.R. Okafor` under the role `name`, nor `IBM Corp` with `I.B.M. Corp`.
- **Cause:** Letters without a space are one word. Only those that are also legal forms, such as `AG`, are cut apart.
- **Fix:** None yet. Each of these was judged by its examples, and not built:

| Option | What it breaks |
|---|---|
| Join dotted letters | `A.L. Okafor` becomes `Al Okafor`, and `J.R. Okafor` shares no initial with `J. Okafor` |
| Cut short words without a vowel | `Okafor Jr` becomes `J.R. Okafor`, and `Ng Wei` becomes `G.N. Wei` |
| Cut them only in first place | `Md Rahman` no longer agrees with `Rahman, Md`, nor `JR Okafor` with `Okafor JR` |
| Go by letter case | Offices that write capitals disagree with the others |

- **Test:** `RoleAgreementTest.initialsAgreeWithAndWithoutDots`.

Status: open
