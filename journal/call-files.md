# A call closes its own files

**Problem.** A worker serves many calls and is killed when idle, so nothing closes a file that a call leaves open. Calls
succeeded while their rows stayed in a buffer. Up to 0.5.0 the worker imitated a close: it searched the heap for file
objects, flushed them, wrote gzip trailers and zip directories that the next write overwrote, and guessed from stack frames
whether threads were idle. That took 312 lines and a dozen private names, and the repairs caused bugs of their own: a header
written into the caller's gzip file, a stream split into members, and a directory written into a later archive. With 20,000
entries in a zip file, 200 calls took 7 s instead of 0.5 s. A tar file, a C library's buffer and a full pipe still lost data.

**Options.**

| Option | Result |
| --- | --- |
| Do nothing, as `ProcessPoolExecutor` does | It saved no row in seven of eight scenarios: text, gzip, xz, C's stdio, tar, a pipe, mode `w`, `atexit` |
| Repair each type of file | The state above. Each library needs another case |
| Exit normally after a call that leaves a file open | The exit corrupted a gzip file that the caller shared, and mode `w` kept 1 of 3 rows. Both were silent |
| Exit normally when the worker becomes idle | Not built. The exit could come after the next run's start, and a reclaim leaves no time for it |
| Fail the call, and name the file | Chosen. It reads descriptors only, so it covers every library |

**Cost.** None was measurable. In three alternating rounds of `benchmarks/functions.py` (2 nodes with 4 slots, on 4 cores of a
shared host), 10,000 empty calls took 5.9 to 7.4 s, median 6.7 s, and on 0.5.0 6.9 to 9.5 s, median 7.7 s. That compares whole
releases, not the check alone.

**Exemptions.** A `logging` handler flushes each record, and nearly every program has one. `allowed_open_files` serves the
rest, such as a cached SQLite connection. It is an option of the executor, because the file may belong to a library.
Exempting locked files was rejected: HDF5 locks a file whose metadata is still in memory.

**Threads and children.** The worker calls `sys.exit`, and reports the result from the `atexit` handler that it registered
first. So the interpreter itself joins the threads and runs the other handlers. An idle non-daemon thread now fails its call
after 30 s; a plain program would hang.

**Wrong guesses.**

- The prototype ran the garbage collector before it failed a call, to excuse unreachable files. The collection of an abandoned
  `ZipFile` then corrupted the archive that the call had written at that path, and the call succeeded. Without it the call fails
  and the archive stays intact, because a worker exits without finalization after a failed call. The price is that an SQLite connection,
  which is in a reference cycle, needs an explicit `close`. Calls with matplotlib, pandas, h5py, Zarr, Dask and process pools pass.
- We expected the interpreter's exit to flush the input of a child. It does not if a daemon thread runs a function of the module
  that holds the pipe: a plain program delivered nothing. So beside a daemon thread that pipe counts as an open file. Counting
  every anonymous pipe would fail each user of `multiprocessing`, whose resource tracker keeps one.
- We expected that exit to be safe beside a daemon thread. The interpreter aborts if it halts one that holds the lock of `sys.stdout`
  or `sys.stderr`, so a call whose thread printed failed at random with exit code -6. After the report, the worker now replaces both with
  unbuffered streams, and never frees the former ones. `os._exit` would have dropped the buffers of pipes without an error.
- Descriptors 0 to 2 were exempt by number, and so was a file that `open` put there after `os.close`. Checking all three would
  fail each call that redirects its output with `dup2`, which the worker flushes. FD_CLOEXEC tells the two apart.
- We expected every open file to have a descriptor. `dbm.dumb`, the fallback of `shelve`, has none, and a call that left one open succeeded
  with a stale index. The worker wraps the public `dbm.dumb.open`, and `len` raises once the database is closed.

`atexit` handlers and sockets have [their own entry](bugs/call-loses-atexit-and-socket-data.md).
