# A call could not return a block of a `numpy.memmap` that it had changed

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** It raised `InvalidInputError`, although the caller would have got the data.
- **Cause:** The check of `call-writes-to-copy-of-open-file.md` ignored the result.
- **Fix:** A copy that is the result may change.
- **Cost:** A result that only contains the copy, or a part of it, is still refused.
- **Tests:** `tests/reproductions/clients/call_cannot_return_changed_memmap.py`.
