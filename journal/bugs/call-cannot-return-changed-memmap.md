# A call cannot return a block of a `numpy.memmap` that it has changed

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** It raises `InvalidInputError`, although the caller would get the data.
- **Cause:** The check of `call-writes-to-copy-of-open-file.md` ignores the result.
- **Fix:** None; the refusal is intended, and its message advises a copy. Exempting a copy that is the result was
  undone, because a call with a map as `out=` then succeeded and left the file unchanged.
- **Cost:** Such a call needs a copy, or `mode="c"`.
- **Tests:** `tests/reproductions/clients/ufunc_output_memmap_is_lost.py`.
