# A script and `mpirun` lost soft limits

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** `#SBATCH --export=NONE` dropped the submitter's limits, and the ranks of `mpirun` lacked their script's `ulimit`
  and `umask`.
- **Cause:** The limits travel among the variables, which `--export` narrowed. A remote shell took its limits from the run's
  command.
- **Fix:** The narrowing keeps them, and a remote shell sends its caller's limits and umask.
- **Cost:** None.
- **Tests:** `test_script_without_exports_and_its_remote_shell_keep_the_limits`.
