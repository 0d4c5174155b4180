# A call sees the temporary directory of its argument empty

**Found by.** An independent test of the clients.

**Symptom.** A call with a `Path` under `/dev/shm`, or with a string beside 20 kB of data, summed no files and returned
0.

**Cause.** The node searches the request's bytes. A `Path` was pickled as its parts, and above 16 KiB the request named
only a file.

**Fix.** A path is pickled as one string. The request of a large call also has the excerpts of its pickle that name an
entry of `/tmp`, `/var/tmp` or `/dev/shm`.

**Cost.** One scan of each large pickle. Above 48 KiB of excerpts, only entries that exist on the client count, and a
call with more of those is refused. A worker of 0.4.0 fails a call that has excerpts.

**Tests.** `tests/reproductions/clients/path_argument_reads_empty_directory.py`. In
`tests/agent/test_private_directories.py`: `test_call_of_any_size_names_its_entries`.
