# Tasks with much memory outlasted a loan

- **Found by** a reading of the journal: 24 GiB took up to 4.4 s to free without the agent's help, and the margin was a fixed 2 s. It was not reproduced on a loan.
- **Fix.** The agent moves a loan's kernel timer to four times its prediction of the exit, if that exceeds `return_margin_s`.
- **Cost.** Such tasks are killed earlier. The margin does not shrink again during the loan.
- **Open.** No margin bounds an exit that gets no CPU or is blocked in the kernel, and a frozen agent makes no new prediction. The late returns of `loans.md`, at a load average above 250, remain untraced.
- **Tests.** `tests/agent/test_kill_times.py`, on virtual time.
