# Sparing a handler's pipeline loses a checkpoint, or splits a loop

**Found by.** An independent test of the selection of processes for a notice, at `16a8d176`. None of the three happens at `0063adee`.

| Symptom | Cause |
| --- | --- |
| `for ...; do solve >part; cat part; done \| handler` succeeds on part of its input despite `pipefail` | The warning spares the loop's subshell, but kills `solve`, which holds no pipe |
| In `solve \| collect`, a collector that checks a flag after each line saves no checkpoint | The spared writer buffers its output, so the collector stays in `read` |
| With `exec 3<>fifo; cat fifo \| program`, the script's trap never runs | `cat` is spared as a filter, and `program` as its reader |

**Fix.** **Open**, and none was tried: each of three earlier corrections of this selection broke another shape. The sparing stays, because
the former bugs were worse. Without it, any `writer | handler` could succeed on truncated input, and `handler | gzip` lost its checkpoint.
Untested ideas: spare the descendants of a spared writer, and spare a chain behind a named pipe only if all its members are filters.

**Tests.** Expected to fail, in `tests/reproductions/`: `scheduler/warning_kills_step_of_spared_loop.py`,
`scheduler/warning_leaves_handler_blocked_on_input.py` and `tasks/notice_misses_program_behind_fifo_filter.py`.
