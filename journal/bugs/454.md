# 454. Credentials expire without a warning, and all at once

**How it showed.** A writer's credential with an hour left passed `status --check`, and no metric had it. All last 365 days, so the feeds of one roll-out would stop on one day.

**Cause.** Nothing looked at an expiry before it had passed. The only way on was a second name, carried to each office by hand.

**Fix.** `status`, `status --check`, a metric and a stock alert warn 30 days ahead, also for the credentials in nodes' files. A renewal gives the same name a new secret, and `sync` renews its own 60 days ahead. See [the design](../credential-terms.md).

**Cost.** `sync` asks one more question at its start and each hour. `status --check` now fails for any credential that was made for under 30 days. A writer can outlast the expiry that an admin gave it, unless it has `--no-self-renewal`.

**Test.** `CredentialTermsTest`, `CredentialRenewalTest` and `deploy/alerts-test.yml`.

Status: fixed
