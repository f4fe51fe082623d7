# 2. A rule's `where` and `except` did not fold letter case

- **Found by:** the tester of the core.
- **How it showed:** `ipotek` missed `İPOTEK`, and `Erschließung` missed `ERSCHLIESSUNG`. One Greek value in capitals stopped every run.
- **Cause:** `Coverage` lowered text, which is no case folding, and lowering after NFC was not idempotent, so a decoded plan had another digest.
- **Fix:** `CoverageFilter` compares by ICU's full case folding, without the dot of i and the accents of Greek, which capitals lose. `Coverage` keeps an idempotent lower-case spelling, so stored rules decode as before. Settings that choose records travel under a new mark: a node of the other meaning refuses them, and a plan of the old one is unreadable and is learnt again.
- **Rejected on paper:** Storing the folded text would have refused stored rules that name `tip` and `TİP`. A new `Tokeniser.version()` would have stopped every cluster's runs during the upgrade.
- **Cost:** While nodes of 0.4.0 remain, runs under a rule with `where` or `except` wait. `ı` and `i` count as one letter. `fields` still compares names by simple case, so `ß` is not `SS` there; the census names such a field as missing.
- **Test:** `RuleTest`. Seen to fail on 0.4.0. On real processes, a run that needed an upgraded office under a leader of 0.4.0 waited, and completed with every pair once all nodes were upgraded.
- **Script:** `core_rule_where_depends_on_letter_case` and `core_rule_value_in_capitals_stops_all_runs` exit 0.

Status: fixed
