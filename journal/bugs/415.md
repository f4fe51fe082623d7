# 415. A revoked writer goes on downloading records

**Found by** the tester of verdicts and access. It is the rest of [113](113.md).

**How it showed.** A slow download of `POST /v1/offices/O/differences` went on to its end after `credential revoke`, even with a record that was written since.

**Cause.** Only the answers to `GET` were guarded. Trials and audits are also asked for by `POST`, and answer after up to 20 s.

**Fix.** Every streamed answer is guarded like that of a `GET`, and so are the reports of trials and audits. The credential is also checked when such a call's work is done, so that the trail has the refusal.

**Considered.** Guarding every answer would hide from a caller that its change was made, as from an admin who revokes their own credential.

**Cost.** A look-up in memory for each check.

**Test.** Two in `PermitTest`, from `soDoesADownload…` on. Both failed before the fix. The tester's script exits 0.

Status: fixed
