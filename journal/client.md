# The client: start time and failover

All figures are from real processes on a 32-core machine that other work was loading, so they are upper bounds.

## Start time

A client command must start in under 0.3 s, and an urgent request pays that before its first send. The
dispatcher imports one noun, the SDK uses `http.client`, and Rich (88 ms) and ClusterShell (32 ms) load only
for a terminal or a host list. The first version still took 0.38 s. `-X importtime` showed that Typer imports
pydantic to convert each option, which it does from version 0.29.

| Typer | `urgent request`, four alternating runs after a warm-up |
| --- | --- |
| 0.37.1 | 0.42, 0.45, 0.45, 0.45 s |
| 0.27.3 | 0.24, 0.27, 0.18, 0.27 s |

The newer versions also omit the rejected value from usage errors. So Typer is pinned below 0.29. With 0.28.0,
`status --json` against a cluster took 0.20 to 0.27 s in seven runs. If the pin becomes a burden, move to Click.

### What is left of it

Of 124 ms of imports (the minimum of 12 runs for each module), Typer with its standard modules takes 48, `http.client`
with `ssl` 23, the interpreter's start with `re` and `typing` 19, msgspec 10, and our own modules about 15. No import of ours
is above 2 ms, so there was no large one to cut. Two costs were not imports: the garbage collector ran 60 times during them
and again at the exit, and Typer inspected all seven verbs. Both are gone.

| Medians of 12 alternating requests, in three runs on an idle VM | 0.2.0 | Now |
| --- | --- | --- |
| Until the command runs | 149, 161, 168 ms | 143, 152, 156 ms |
| Until the CLI has exited | 173, 188, 198 ms | 153, 165, 169 ms |

An interpreter that only imports the libraries took 101, 114 and 107 ms in those runs.

Without Typer the libraries would load 23 ms sooner, but that takes a second parser or a rewrite of every command.

The target is now 0.12 s until the command runs. These are the minimums of 15 alternating starts at `037699f8`, on a loaded host:

| The interpreter imports | ms |
| --- | --- |
| Nothing | 16 |
| `json`, `socket`, `ssl` and `tomllib`: a client that writes HTTP by hand | 46 |
| `http.client`, `ssl`, `tomllib` and msgspec | 68 |
| Those, `pathlib`, `signal` and `threading`, with `optparse`; Click; `argparse` and `shutil` | 82; 82; 84 |
| The first four with Typer | 102 |
| The SDK; the whole command | 126; 132 |

Another parser gains about 20 ms, which alone does not reach the target.

**Kept: deferred imports.** Most of the SDK's 58 ms were standard modules that Typer, msgspec and `http.client` load for other purposes, such as
`subprocess`, `lzma` and `typing_extensions`. `deferred_imports.py` gives them a proxy that loads the module at its first use. `LazyLoader` does not
serve: in Python 3.11 a second `import` statement loads the module. Nothing helps against `from module import name` or a use at import time, so `ast`,
`platform`, `difflib` and most of `email` stay.

| | Before | After | Target |
| --- | --- | --- | --- |
| Imports, as the sum of each module's minimum in 7 runs | 90 ms | 71 ms | |
| Until the command runs, `urgent_interfaces.py` for one busy node on an idle VM; medians of 11 | 193, 150, 153 ms | 146, 137, 156 ms | 120 ms: **missed** |
| The same through a connected SDK | 26, 23, 24 ms | 27, 24, 25 ms | |

The second row compares `bc6dc483` with `7dc8d3e4`, which also has new options and SDK methods. Their imports took back about 4 ms, and the
remaining gain is within these runs' noise.

Of the 146 ms, 25 are the handoff, and about 16 the TLS handshakes with a follower and the leader and the reading of the clock. An interpreter with
`http.client`, `ssl`, `tomllib` and msgspec took 68 ms above. That makes 109 ms before any parser or module of ours, so the target needs a client
without Typer and `http.client`, as the prototype with 94 to 102 ms was. That second client is not built. Two smaller options are not built
either: loading each group of SDK methods on first use (7 ms), and `httptools` in place of `http.client` (8 ms). Both are estimates from import times.

## Frozen servers

A stopped process still completes TCP handshakes, so only a timeout detects it. One long timeout uses up an
urgent deadline. One short timeout never lets a slow answer through. The SDK long-polls for 0.5 to 1 s, allows
0.75 s more, and doubles that for each server within a call. For 0.5 s after a timeout it ignores redirects
to that server, because followers name the frozen leader until they have elected another.

With 20 nodes and the default `leader_timeout_s` of 1 s, a request sent just after the fault was granted in:

| Fault | Three runs |
| --- | --- |
| Leader stopped | 1.54, 1.35, 1.46 s |
| Leader killed | 1.31, 1.15, 1.32 s |

With two store members stopped, a request with a 5 s deadline returned `unavailable` after 4.96 s.

Doubling alone overshot a pilot's failover: with a 10 s pilot lease, a submission to a stopped pilot took 14.7 s
(one run). Every retry uses a new connection, so a frozen server already fails in the TLS handshake. Limiting
the handshake to 2 s, while the response timeout still grows, gave 11.0, 12.0 and 12.1 s.

Not tried: connecting to all replicas at once. It would save 0.2 s when a new client's first endpoint is frozen.

## Commands without `--`

`task submit python fit.py --retries 3` gave `--retries` to nodelease. Ending the options at the first word
only moves the silent error to `task submit sleep 5 --wait`. A command is now accepted without `--` only if
no option follows its first word.

## One implementation for the blocking and the asyncio form

| Option | Verdict |
| --- | --- |
| `AsyncClient` runs `Client` in threads | Not built. A wait holds a thread for hours and cannot be cancelled, and an urgent request could wait for a free thread |
| `Client` runs `AsyncClient` on an event loop | Not built. Every command would import asyncio and aiohttp, and it fails inside a running loop such as a notebook's |
| Generate one form from the other | Not built. It needs a build step and a second copy in the tree |
| Methods are coroutines over a transport with three operations: send, sleep, close | Chosen. The blocking transport never suspends, so `Client` runs a coroutine to its end with one `next()` |

Retries, redirects, deadlines and waits exist once. `Client` costs one line for each method, which keeps the
signatures typed; a test fails if a line is missing. The failover tests run against both forms. They showed one
difference: asyncio rewrites "Connection refused" as "Connect call failed", so the session words errors by errno.
