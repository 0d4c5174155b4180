# Task files, and calls that hold a pilot's event loop

## Placeholders

`--each-row` recognised a placeholder by a pattern for identifiers, so `{2theta}` and `{Energy (keV)}` stayed in the
command, and the task succeeded with them. A wider pattern alone would have refused JSON arguments and awk programs.
The header now decides: text in braces that names a column is replaced. Other text in braces is refused if it looks like
a column's name, is close to one, or is one with a format, and otherwise it stays. The same fault had three more
instances, all of which ran with literal braces: `--env`, `--working-directory`, and GNU parallel's `{.}`.

Values are passed as text. Converting `12,4` would corrupt a list such as `1,2`, and refusing it would break programs that
expect it, so it is a warning. `--array 1-10,000` was read as the indexes 1 to 10 and 0, and is now refused.

## The longest steps of a pilot

The largest call of each kind was sent to a real pilot with 8 nodes, while another client timed a call that needs a commit.
The machine was loaded, so only the orders of magnitude count.

| Call | Before | Remedy |
| --- | --- | --- |
| A submission whose shared environment has 8 million variables | The loop stopped for longer than the lease, and the pilot was replaced | The environment stays encoded until its size is checked. An entry has at most 8 MiB and 10,000 variables |
| A purge of 100,000 ranges | One commit for each range; it was stopped after minutes | One record for each 65,536 ids |
| 4,000 shapes of short tasks | Each launch compares all shapes. The lease held, but calls waited for up to 70 s, because a commit needs several turns of the loop | One dispatch makes a bounded number of comparisons, and a long step is followed by an equal pause |

Reading found two more. A worker pool's command was checked with `NODELEASE_SLOTS=1` and submitted with the real count, so one
at the size limit would have raised inside the loop, again after each restart. And commits waited for the rename of result
directories without a timeout, so one hung file system stopped the whole queue. A publisher process that does not answer
is now left to finish by itself, and its directory gets no further request until it has.
