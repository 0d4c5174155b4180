# A long notice makes `slurm exec` end no run

- **Found by** an independent test of recent fixes.
- **Symptom.** With a notice of 15 s and a margin of 20 s, a running job ended as `failed`, with a lost rank.
- **Cause.** The reclaim of the tasks used all of the time that it shares with the end of runs and pilots.
- **Fix.** The notice is limited so that the reclaim ends in time, and each step gets at least an eighth of the margin.
- **Cost.** At the shutdown, a notice lasts at most half the margin less 2 s.
- **Test.** `tests/reproductions/slurm/exec_long_notice_skips_shutdown.py`.
