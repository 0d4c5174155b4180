# A step's client hung with a closed standard stream

- **Found by** an independent test of everyday use.
- **Symptom.** `nodelease exec ... 2>&-` and `$NODELEASE_RSH ... <&-` never ended.
- **Cause.** The event loop's own descriptors took the free number, and the client waited to read or write them.
- **Fix.** `nodelease`, `nodelease-rsh` and `srun` first open `/dev/null` for each closed stream. It costs two system calls.
- **Test.** `test_step_ends_with_closed_streams_and_at_the_end_of_a_terminals_input` in `tests/launch/test_step_options.py`.
