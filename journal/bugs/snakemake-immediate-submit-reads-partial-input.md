# Snakemake immediate submit reads partial input

**Found by:** An independent test of the clients and connectors.

**Symptom:** With Snakemake's `--immediate-submit`, a job reads the partial output of its parent, and succeeds.

**Cause:** The option submits all jobs at once, and their tasks had no dependencies.

**Fix:** The executor refuses the option before it submits anything.

**Cost:** The option is also refused for a workflow without dependencies.

**Tests:** `tests/reproductions/clients/snakemake_immediate_submit_reads_partial_input.py`.
