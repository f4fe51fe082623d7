# Leads on access

- `KnownRoster.adopt` did lose a revocation on a full disk, and a voter on an old disk did obey revoked credentials. They are part of [124](bugs/124.md) and [111](bugs/111.md).
- `MemberEndpoints.join`, `Authority.renew` and `CredentialCalls.Share` were bugs: [227](bugs/227.md), [228](bugs/228.md) and [229](bugs/229.md).
- `Node.start` did report the expiry of a file that the transport had refused. It now reads the certificate as the transport does. No test shows this.
