# Tasks with much memory outlasted a loan

- **Found by** a reading of the journal: 24 GiB took up to 4.4 s to free without the agent's help, and the margin was a fixed 2 s. It was not reproduced on a loan.
- **Fix.** The agent moves a loan's kernel timer to five times its prediction of the exit, if that exceeds `return_margin_s`.
- **Cost.** Such tasks are killed earlier. The margin does not shrink again during the loan.
- **Second fix.** A frozen agent makes no prediction, and a running one's is up to 5 s old. So the keeper also reads the memory, more often as the return time
  nears, and kills the supervisor when 5 GiB/s would only just free it. The agent's factor rose from four, so that its orderly end comes first.
  With a stopped agent, 24 GiB in one process were gone from 0.04 s before to 1.2 s after the return time without that check, and late in four of five runs.
  With the check they were gone 1.5 to 3.3 s before it, in six alternating runs on a loaded host. In a sixth run without it, the task ended before it had its memory, for a cause that was not traced.
- **Rejected.** A margin for all of the machine's memory needs no observer, but takes 50 s from each loan on a node of 256 GiB. A site can set that `return_margin_s`.
  A timer that a running agent keeps postponing would shorten the loan of every frozen agent by as much.
- **Limit.** No margin bounds an exit that gets no CPU or is blocked in the kernel. The late returns of `loans.md`, at a load average above 250, remain untraced.
- **Tests.** `tests/agent/test_kill_times.py`, on virtual time and on a stopped agent.
