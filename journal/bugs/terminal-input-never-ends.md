# `exec --pty` never passed on the end of its input

- **Found by** an independent test of everyday use.
- **Symptom.** `echo a | nodelease exec --pty -- cat` never ended.
- **Cause.** A terminal cannot be closed in one direction, so the node ignored the end.
- **Fix.** The client then sends Ctrl-D every 0.2 s. One is not enough: it only completes a last line without a newline, and ends only one reader.
- **Cost.** A program that reads its terminal in raw mode gets those bytes.
- **Test.** `test_step_ends_with_closed_streams_and_at_the_end_of_a_terminals_input` in `tests/launch/test_step_options.py`.
