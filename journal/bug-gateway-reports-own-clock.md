# A gateway reported its wall clock as the cluster's time

**Found by** the independent test of the clients at cf09303.

**How it showed.** A gateway with a wrong clock started without a quorum. Its clients adopted that time, and their new ids could not pay.

**Cause.** `/v1/time` and the status fell back to the wall clock until a quorum had answered.

**Fix.** The route then asks the verifiers for up to 1 s, and answers 503 without a quorum. The status has no time. Clients keep their earlier estimate.

**Failed attempt.** The clients' bound on an unproven lead made the case pass for a clock that is ahead. A clock an hour behind still made payments `unknown`.

**Test.** `tests/cases/clients/gateway_reports_own_clock_as_cluster_time.py`.
