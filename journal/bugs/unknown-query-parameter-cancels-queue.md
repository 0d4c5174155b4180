# `POST .../cancel?id=7` cancelled the whole queue

**Found by** an independent test, as a lead, and then reproduced.

**Cause.** An endpoint read only the query parameters that it declares, and an empty body selects every task. An endpoint without a body ignored one, too.

**Fix.** `Endpoint` rejects an unknown or repeated query parameter, and any field in the body of an endpoint that has none. It serves every route of the API.

**Cost.** A plain HTTP client that sends such a parameter now gets status 400.

**Tests.** `tests/api/test_unknown_parameters.py`.
