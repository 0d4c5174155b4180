# Calls wrote to a copy of the caller's open file

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** Calls wrote to a text file with a `+` in its mode, or to a writable `numpy.memmap`. They succeeded, and
  the file was unchanged.
- **Cause:** cloudpickle and NumPy pickle those as copies in memory.
- **Fix:** A write to the copy of a text file raises, and a call fails if the checksum of a map's copy has changed. A
  read-only array was rejected, because compiled code refuses it even for reading. So was mapping the file on the node,
  because nodes that write one page overwrite each other.
- **Cost:** Two checksums for each writable map of a call. A call that uses such a map as scratch space needs `mode="c"`
  or a copy.
- **Tests:** `tests/reproductions/clients/call_writes_to_copy_of_open_file.py`,
  `tests/reproductions/clients/call_writes_to_copy_of_memmap.py`, `tests/functions/test_open_files.py`,
  `tests/peers/test_dask.py`.
