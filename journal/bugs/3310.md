# 3310. What a generated client left unset ended the schedule, or was refused

**Found by** a tester with clients from OpenAPI Generator.

**How it showed.** The Python client's change of `keep_runs` sent null for `nightly` and `witnesses`, and so ended the nights. The Java client sent an empty list for every list, and got 400. Had that passed, `"fields": []` would have made all fields count.

**Cause.** Null and the empty list had meanings, and these clients cannot leave them out.

**Fix.** In settings, rules and trials they count as no field. Clearing has a value of its own: `reset`, a rule's `all_fields`, and the empty assignee.
The document no longer states defaults for a credential's lifetime and plain writes. A client sends those as if they were set, and a given lifetime stops a writer from renewing itself.

**Options.**
- Values such as `"nightly": "off"` need unions of types, for which generators write wrapper classes. A list of names needs none.
- To ignore `{"nightly": null}` would leave an older program, and 0.6.0's `settings --nightly off`, with a success that did nothing. So a body with only such values is refused.
- `PUT /v1/rules` keeps `"rules": []` for no rules. The field is required and is the whole of the call. Only maps without rules are refused, as a client sends them if it sets nothing else.
- A file of rules keeps `"fields": []`, since users have stored those. The commands send it with `all_fields`.

**A slip.** The first version broke every worklist under rules, by a wrong call in `RulesJson.inFull`. `VerdictKeepingTest` showed it, and we took that for a race.

**Test.** `UnsetFieldsTest`.

Status: fixed
