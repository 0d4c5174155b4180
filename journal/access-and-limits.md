# Access, limits and fuzzing

## What two real accounts showed

The role checks were right, but one file check was not. A pilot runs as root and served any output file whose
resolved path was inside `output_directory`. A user owns their queue's directory, so a task could replace its own
output with a link to another user's. The check had been written against links that leave the directory, and tests
with one account could not see the difference. Now neither the queue's directory nor the file may be a link.

## One declaration for each endpoint

A table of types beside the handlers would have been a second copy that nothing checks. The handler's signature is
now the declaration: mypy checks the response type, the server validates from it, and the OpenAPI document is
generated from it. The scheduler may not import the pilot, so each serves its own document.

## What fuzzing found

| Input | Fault |
| --- | --- |
| A duration of 5,000 digits | `\d+\.?\d*` backtracks: 1.2 s for one such number, and over 25 s with a second term. It now takes 3 ms |
| A huge range in a host list | An `AssertionError` in ClusterShell, which also stores every number of a smaller one. Two guards in a row missed a form (digits after the bracket join the range), so the assertion is caught too |
| A port of 5,000 digits | An unhandled `ValueError` |
| `ca_file = "~unknown/ca.pem"` | An unhandled `RuntimeError` |
| Uniform tuples in responses | Schemathesis failed on their `prefixItems`. The document now has plain arrays for them |

Generated HTTP requests, 180 for each endpoint, caused no status 500. They contain commands, so the test kills its
cluster's agents first.

`derandomize` does not fix Hypothesis's examples: it also draws constants from the imported modules, so a run with
other tests found a fault that longer runs had missed. `make test` turns that off.

A size limit did not bound memory: 256 MiB of `0,` is 128 million values, and msgspec checks `max_length` after it
has built the list. Counting commas is crude, but it is one pass in C. Quoting an invalid value also decoded the whole
body a second time, without types; that is now done only up to 1 MiB.

## Fairness

One queue in arrival order put every call behind a flood's 2,048. A token bucket for each user needs a rate that fits
both cheap and expensive calls. Instead each user has a lock in front of the shared one, which gives round-robin with no
parameter. A body that had not arrived yet made the call suspend, and so escape the charge for its CPU time; it is now
received first.

## Measured

`benchmarks/limits.py`, release 0.1.0 and 7271fdd alternately, three runs each on a quiet 32-core machine.

| Case | 0.1.0 | After |
| --- | --- | --- |
| Slowest call beside another user's flood | 4.83 to 4.88 s | 75 to 91 ms |
| Calls completed in 6 s beside it | 2 to 30 | 584 to 590 |
| 80 MiB to the scheduler | 0.46 to 0.72 s, 212 to 238 MiB | 59 to 73 ms, 0 MiB |
| 8 MiB of empty lists (the second decoding) | 356 to 393 ms, 198 to 243 MiB | 42 to 56 ms, 12 MiB |
| 100 million numbers to a pilot | 2.2 to 3.5 s, 950 MiB | 0.83 to 0.88 s, 381 MiB |
| 10 million entries | 15 to 22 s, 3.3 GiB | 1.8 to 2.0 s, 745 MiB |

The last row's gain comes from the pilot's decoding of entries block by block, not from these limits. That change is
also why the commas are counted: 0.1.0 failed at the first number, but a list of undecoded entries accepts any value.
A command of 4 MiB is refused about 8 ms later than before, with 10 MiB more; the cause was not examined.
