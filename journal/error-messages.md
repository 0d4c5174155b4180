# One error, in the terms of each interface

## Problem

An error comes from the SDK, the scheduler or a pilot, which know fields such as `start_after_s`. A user of the command line
typed `--start-after 2d`. Release 0.3.1 bridged that with a pattern over the finished text, and a list of 25 field names. So
the values stayed Python's (`--deadline=90.0`, `labels={'gpu': 'A100'}`), each new field was missed until somebody added it
(`is_batch_script=True needs`), and a field got its option's name also in a command without that option.

Validation had the same fault one layer down: it parsed the English of msgspec's errors, under an open version range.

## Options

| Option | Why not |
| --- | --- |
| Extend the pattern to parse values | It still edits text of unknown origin, users' text included |
| The caller sends its dialect in a header, and a context variable formats at the source | State machines would read hidden state, and servers would have to know the options |
| An error is a list of strings and `Parameter` objects | Correct, but it makes a hundred messages hard to read |
| **A template with `$name`, and keyword arguments** | Chosen |

`$name` needs no escaping inside an f-string, which `{name}` would. Only declared names are replaced, in one pass, so a value
is never searched. An error without parameters is literal, and old clients still get `message`. The command line takes the
options from the command that runs, so a parameter that none of them sets, such as a key of `site.toml`, keeps its name.

A stored reason has no caller, so it is plain words with units: "killed at its time limit of 0.2 s".

One restatement remains in the command line. An error about an entry starts with `tasks[INDEX]`, a path in a body that the user
never saw, and `task submit` replaces that with the line of the file.

## Validation without msgspec's text

Pinning msgspec would only postpone the problem, and a second validator could disagree with the first. So msgspec still
decides. After a failure, `validation.py` asks it about each part of the document until it has the invalid one, and describes
that from its declared type. The tests pass it an error with another text.

The first version had two faults, which the existing tests did not show:

- It converted the items of a list one by one. For a body of 1 MB with 330,000 arguments that took 85 times the CPU time of
  decoding it, on the leader's event loop. With bisection it takes 1.6 times, and fewer than 40 conversions.
- A field of the type `Raw` is decoded later, and `convert` accepts no plain value for it. A submission with an invalid
  `working_directory` was therefore told that its first task was invalid.
