# Tasks were killed for a program that only the client had, or that lacked its interpreter

- **Found by** a reading of the journal, which listed both as not covered.
- **Cause.** A client that found the program turned the check on the nodes off, and no lookup read a script's first line.
- **Fix.** The nodes are always asked, unless the request has `--no-program-check`. They also look for the interpreter, and for the program of `#!/usr/bin/env NAME`.
- **Cost.** One round trip and a fork on up to 8 nodes for each request. If none answers, that is 0.25 s or 5% of the deadline, whichever is less.
- **Not covered.** A missing shared library, which only a start reveals. `ld.so --list` was rejected without a trial: a crafted binary can make it run code, outside any containment and on nodes of other owners. A resolver of our own would reject feasible requests wherever it differed from the loader.
- **Tests.** `tests/cli/test_runs.py`.
