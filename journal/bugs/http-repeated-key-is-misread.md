# The HTTP API misreads a repeated JSON key

**Found by.** An independent test of the clients and connectors.

**Symptom.** A task with two `after` keys ran although the parent in the first had failed.

**Cause.** msgspec keeps the last value, and only task files were checked.

**Fix.** The servers parse a body of up to 1 MiB a second time, with the task file's check. In a larger body they check
the outer object, each task and the environment of a submission.

**Cost.** A second parse of each task. Other nested objects of a body above 1 MiB are not checked, because that would
stall the event loop.

**Test.** `tests/reproductions/clients/http_repeated_key_is_misread.py`.
