# Results lacked their receipts after a slow publication

- **Found by** an independent test of the operator's tools.
- **Symptom.** After one stall of the file system, a restore failed tasks that had succeeded.
- **Cause.** A request with an attempt that a late reply had settled was rebuilt without its `queue_id`.
- **Fix.** The request is copied, with only its attempts replaced.
- **Tests.** `tests/pilot/test_result_file_systems.py`.
