# A spared reader marked truncated output as complete

**Found by.** An independent test of the supervisor.

**Symptom.** A bash with an `EXIT` trap wrote to `>(cat >out && touch done)`. The notice ended it early, the spared subshell
created the marker, and the next attempt trusted that and succeeded with a part of the rows.

**Cause.** An `EXIT` trap makes bash catch every fatal signal, so it was a handler, and all readers of its pipe were helpers.

**Fix.** If only such shells write a pipe, a reader that is waiting for its child gets the signal. The child is spared, so `tee`
and `gzip` still copy what a real trap writes, but no further command runs.

**Cost.** A shell with both an `EXIT` trap and a trap for the signal loses a checkpoint that it writes itself through `>(gzip
>part && mv part checkpoint)`, which 0.5.0 saved. Its masks, descriptors and processes equal those of the script above, so only
one of the two can pass, and this choice excludes the wrong result.

**What failed.** No rule covers the whole kind. `trap 'exit' TERM` ends its output early, and `trap 'echo state; exit' TERM`
completes it, with the same system calls as a program that wrote that line just before the signal. A reader that marks its own
output, without a child, also equals one that saves a checkpoint. Holding the pipe open until the shell's exit status is known
would separate only the `EXIT` trap as well, and would block a trap that closes its pipe and waits for the reader.

**Tests.** `test_reader_does_not_commit_the_output_of_a_shell_that_dies_after_its_exit_trap`, and the cases `reader_that_commits`
and `exit_trap_with_a_reader_in_a_subshell` in `tests/agent/test_signal_targets.py`.
`test_reader_does_not_commit_the_output_of_a_shell_whose_trap_exits` shows what remains, and is expected to fail.
