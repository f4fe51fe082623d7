# 2429. A view that turns a date into text and back fails every pass

**Found by** the tester of upgrades and connectors.

**How it showed.** `(day || ' ' || at)::timestamp` gave an error about a German date, for a user who cannot see the server's `DateStyle`.

**Cause.** The trial of a style that cannot read its own dates failed the pass.

**Fix.** A trial runs under a savepoint. A query that fails with a data error in some style has no other rows in it, so that style is passed over.

**Test.** `SyncPostgresTest`, where a user cannot see the style.

Status: fixed
