# 273. An office that missed its retirement shows records to a revoked writer for an hour

**Found by** reading `CredentialCopy`, on a tester's lead.

**How it showed.** An office was retired while it was cut off, and its writer was revoked. With the link back, nothing told the office, and a read made no contact with a voter.

**Cause.** The voters keep trying only members, and the office asked only once its copy was an hour old.

**Fix.** A call that shows or saves records asks the voters first, if none was heard for the patience. An office that finds itself cut off keeps asking in the background.

**Considered.** Asking for every call would cost a log entry for each pass of each idle `sync`, and each scrape of the metrics. So status, metrics and the list of ids can still be read there for an hour.

**Cost.** One more exchange for the first such call after 30 s of quiet.

**Test.** `ClusterCredentialsTest.anOfficeThatMissedItsRetirementStopsServingOnceItsLinkIsBack`, and `PermitTest`. There is no script.

Status: fixed
