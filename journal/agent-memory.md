# The idle agent's memory

The target is a proportional set size (PSS) of 30 MB. On a machine of its own, an agent with its keepers and inits had
34.6 MB when free and 41.1 MB under a pilot. **The target is still missed**, and the idle figure has not changed.

## Measuring

On a shared machine the PSS is 24 and 30 MB, because other Python processes pay for most library pages.
`benchmarks/idle_agent.py` therefore adds the anonymous PSS to the union of the resident file pages, from
`/proc/PID/pagemap`. That gives 38.7 and 44.6 MB, about 4 MB more than on the separate machine. It is an upper bound:
a real node's other daemons share at least libc. Repeated runs differ by up to 0.4 MB.

| Part, under a pilot | MB |
| --- | --- |
| Library pages: libpython 4.0, libcrypto 3.8, libc 1.6, uvloop 1.4, others 3.8 | 14.6 |
| The agent's heap: the interpreter 3.0, ssl 2.9, asyncio 4.6, uvloop and msgspec 2.1, its own modules with their imports 3.0, typer 1.3, at run time 1.3 | 18.2 |
| The first keeper and init: the pages that they or the agent have written since the fork | 6.0 |
| The spare keeper and init | 5.8 |

rich and ClusterShell, the first suspects, are never loaded.

## Attempts

Each row is one run with that change alone, with cached bytecode. Only the re-execution and the freeze were built into
the product; the others were applied by a wrapper script, which replaced shutil and difflib by empty modules.

| Change | Free, MB | Under a pilot, MB | Decision |
| --- | --- | --- | --- |
| None | 38.6 | 44.5 | |
| No cached bytecode | 39.6 | 45.8 | `pip install` compiles it |
| `agent run` executes a process without typer (commit `f4707f0`) | 37.1 | 43.2 | Removed: for 3%, it imports the agent twice, changes its command line in `ps`, and loses JSON errors |
| No typer, and neither shutil nor difflib | 36.5 | 42.2 | No: each init would import shutil at its first task |
| `python -OO` | 38.1 | 43.9 | No: it needs a second start too |
| `malloc_trim` before the first fork | 38.5 | 44.4 | No gain |
| Loading the lazily imported modules before the first fork | 38.7 | 44.5 | No gain |
| `PYTHONMALLOC=malloc` | 39.6 | 45.7 | Worse |
| `gc.freeze` before the first fork | 38.8 | 44.8 | **Kept**, because of the next two rows |
| One forced full collection | 44.4 | 50.2 | It writes to every container, which copies the shared pages |
| The same after `gc.freeze` | 38.8 | 44.8 | |
| Filling the allocator's free blocks before the first fork, so that children allocate on new pages | | | No gain: an init still copied 2.1 MB, and the agent grew by 0.25 MB |
| No typer, shutil or difflib, with `-OO`, the trim, the early imports and the freeze | 35.8 | 41.6 | Still far from 30 |
| `MADV_DONTNEED` on the libraries' code, once after the start | 33.1 | 43.0 | No: the pages stay in the page cache, so only the figure falls, until the next use |

The freeze only prevents later growth. Without it, an agent had 42.3 MB after 60,000 tasks and 300 handoffs, so it had
not reached a full collection yet.

Two more were ruled out without being built:

- **A keeper in a new interpreter.** Importing only the keeper's and the init's modules takes 11.8 MB of heap, as much as
  all four forked processes cost together.
- **No spare containment under a pilot** would save 5.8 MB, and would put its creation on the handoff's critical path.

The agent alone, without typer and without any keeper, is about 31 MB by this measure, or 27 MB on the separate machine.
So only keepers and inits that are not Python could come near the target.

## Cost elsewhere

The versions before and after the freeze and the [third round's scheduler changes](scale.md#third-round-a-waiting-job-with-loans)
ran at the same time on 7 heavily loaded cores, three times. Every run passed the gate. No difference shows.

| | Before | After |
| --- | --- | --- |
| `storm.py`, 6 of 20 nodes, p50 of 20 requests | 0.25, 0.27, 0.19 s | 0.24, 0.28, 0.16 s |
| `throughput.py`, 2 nodes, tasks/s | 446, 434, 380 | 517, 445, 379 |

An earlier pair ran one after the other, and the second version shared its cores with a test suite: 0.20 against 0.61 s, and
469 against 260 tasks/s. That is why the versions then ran at the same time.

## The growth since 0.3.1

With the target at 50 MB, the same benchmark gave 43.1 MB free and 51.1 MB under a pilot, against 39.2 and 45.4 MB for 0.3.1 in the same minute.
No new library is the cause, and the library pages are unchanged.

| Part, under a pilot | Growth, MB |
| --- | --- |
| The agent's heap, which has 37 further modules of its own | 1.2 |
| Two keepers and inits. An init now creates mounts and a thread, and its private pages grew from 1.2 to 3.2 MB | 4.5 |
| For 60 s after the last output, a copier. The benchmark counted it after the workload, and now waits for its end | About 5 |

An init has about 860 page faults until it is ready: 250 before our code runs, and at most 100 in any one step.

| Change | Under a pilot, MB | Decision |
| --- | --- | --- |
| Compiling the private directories' regular expression before the fork | 50.8 to 50.5, twice | Kept |
| `MALLOC_ARENA_MAX=1` | 51.1 to 51.0 | No gain |
| `UV_THREADPOOL_SIZE=1` | 51.1 to 51.0 | No gain |

**The target is missed** by this measure, with 50.5 to 50.9 MB under a pilot and 53.6 MB after 10,000 tasks and 20 handoffs. The measure
has been about 4 MB above the PSS on a machine of its own, which has not been measured again.

With the later changes to the init's start, commit `7654a31` had 42.6 MB free and 50.0 MB under a pilot, in one run without the workload.

## Below 50 MB under a pilot

Later features had raised the figure to 50.6 MB under a pilot and 53.1 MB after the workload. Each row adds to the one above, in one run.

| Change | Under a pilot, MB | After the workload, MB |
| --- | --- | --- |
| The agent does not import the API's types | 50.1 | 52.7 |
| A child parses the arguments | 48.3 | 50.6 |

The child has none of the re-execution's faults. The agent is imported once, keeps its command line, and on an error loads the parser to report it as before.
Importing `shutil` and `difflib` on first use gained nothing measurable, and broke the publisher, which has dropped its privileges by then.

After 10,000 tasks and 20 handoffs the upper bound is still 0.6 MB above the target. It counts all 1.6 MB of libc, which any other process of a node shares.
The growth is the 2.5 MB that the agent writes after its keepers' forks, whose old contents the keepers then own. Forking new keepers when the node is idle would
lower the figure, and cost more than it saves.

## With the persistent supervisor and the lookup process

The supervisor lowered the figures to 42.2 MB free and 43.3 MB under a pilot. But after the workload the agent had 53.3 MB. The process for program
lookups, forked at the first request, owned 5.3 MB: a third copy of each page that the agent had written since the keeper's fork. Each row adds
to the one above, in one run.

| Change | After the workload, MB |
| --- | --- |
| No `typing_extensions`, `msgspec.inspect`, `difflib`, `bz2` or `lzma`; see [deferred imports](client.md#what-is-left-of-it) | 52.3 |
| The lookup process is forked directly after the keeper, so both share the old pages. A free node pays 2.3 MB for it | 50.6 |
| No `ipaddress`, `locale`, `base64` or `ntpath` | 50.0 |
| One `malloc` arena, where the supervisor's threads had one each | **49.1** |

Ending an idle lookup process, as the copier ends, was rejected: requests are rare on one node, so nearly each would wait for a fork. `traceback` and
`linecache` stay loaded, because a child that has dropped its privileges may be unable to read them.
