# 2512: `credential add` and `webhook set` could lose their secret

**Found by.** An earlier report, without a script.

**How it showed.** Through a proxy that lost every answer, both commands gave up and printed no secret, although the cluster had taken it.

**Cause.** Only `credential renew` printed its secret when the outcome was unknown.

**Fix.** All three go through `NewSecret`, which then prints it, says that the change may have taken effect, and still fails. A refusal prints none.

**Cost.** A command that fails may print a secret that never works.

**Test.** `UnansweredSecretsTest`, whose first two tests failed before.

Status: fixed
