# A task too long for shortened holders is queued without end

**Found by.** A reading of the code.

**Symptom.** In a test with holders of 45 s and a configured limit of 110 s, a long task was queued again after every
holder.

**Cause.** A kill counted only if the attempt had half of `holder_time_limit_s`, which a site's options or plug-in can
shorten.

**Fix.** A holder reports its own lifetime, and half of that suffices. Loans and holders with `--time-min` in
`submit_options` report none, because the next one may be longer.

**Cost.** One field in a holder's description.

**Not changed.** The reading also found that the site's `Epilog` and a fenced agent can overlap an urgent script under
`select/linear`. That breaks no promise: the node is proven free of tasks first, and Slurm starts any job with a node
list beside an `Epilog` under that plug-in. `select/cons_tres` waits.

**Tests.** `test_task_that_outlasts_holders_which_the_site_has_shortened_fails` in `tests/pilot/test_unfit_nodes.py`.
