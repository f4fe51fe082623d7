# Leads on access

- `KnownRoster.adopt` did lose a revocation on a full disk, and a voter on an old disk did obey revoked credentials. They are part of [124](bugs/124.md) and [111](bugs/111.md).
- `MemberEndpoints.join`, `Authority.renew` and `CredentialCalls.Share` were bugs: [227](bugs/227.md), [228](bugs/228.md) and [229](bugs/229.md).
- `Node.start` did report the expiry of a file that the transport had refused. It now reads the certificate as the transport does. `CertificateExpiryTest` fails with that taken out.
- An office of 0.4.0 that joins after the cluster version has risen does hold up runs, as any absent member does. On real nodes, `status` and the run's failure both said "Upgrade it", and after that the run completed. It took a write meanwhile.
- `DELETE /v1/notes` takes a cluster by its number in a kept run, so it cannot name one that no kept run has. No document says that it can, and erasing one of its records still reaches the notes. This is from reading the code.
- An invitation that waited in a paused signer did replace a later token. It is part of [243](bugs/243.md). A rolled-back data disk did revive a member's token, which is part of [123](bugs/123.md).
- A repeated `enrol`, an erasure among two releases, and an office that missed its retirement were bugs: [251](bugs/251.md), [272](bugs/272.md) and [273](bugs/273.md).
- An authority from an old backup does lack later hosts in its HTTPS root. Earlier copies of the root stay good, and a renewal adds its office's host again, which the manual now says. This is from reading the code.
- `CredentialCopy` keeps its mark of being cut off for no set time, but asks in the background until a voter answers, which ends it. This is from reading the code.
- Erasures that overlap with each other, a replacement or an upgrade were bugs: [336](bugs/336.md), [337](bugs/337.md) and [338](bugs/338.md). Of two that rewrite the same run at two voters, the slower is refused, says so in its receipt, and must be repeated. That is from reading the code.
- The trail's repair did hold up calls: see [339](bugs/339.md).
- `OutsidersTest` had become less strict than in 0.4.0, where a second night had no call about members. It left address checks unbounded, allowed a question a night, and tried no route past 127. It now allows fewer than one of each a night, for the late calls of a start, and tries all routes.
- Repeating `POST /v1/revocations` with an office revokes its next generation too, also one that has enrolled since. That is what the call asks for, it errs towards refusing, and enrolling again mends it. This is from reading the code.
- After `voter found --anew`, the voters no longer know when a node was retired, so `trail` does not name one that was retired within `--since`. So it was after a restore of an older backup. From cluster version 5 on, the time at which the log learns of such a retirement stands in, as the latest that it can be. `ForgottenRetirementTest` has both.
