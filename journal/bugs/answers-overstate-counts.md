# Answers overstate counts

**Found by.** An independent test of everyday use.

**Symptom.** A partly new file was `accepted` for all of its ids, and an immediate refusal counted a node that had just
fallen silent.

**Cause.** A receipt had one `is_duplicate` for all entries. The refusal probes no node.

**Fix.** The receipt has `known_task_count`, which the command prints. The refusal's count is open.

**Tests.** `tests/reproductions/usage/answers_overstate_counts.py`.
