# A journal corrupted a restored database

- **Found by:** An independent test of the clients and connectors, as a lead.
- **Symptom:** After a reclaim in the second transaction of a job with an `update()` output, the workflow failed, the
  backup was gone, and SQLite reported a malformed database.
- **Cause:** Snakemake restored the file, and SQLite then applied the journal of the later content to it.
- **Fix:** The task's Snakemake deletes the journal before the restore, unless the job started with one or a connection
  still locks the database. The job is then repeated.
- **Cost:** It wraps a private method of Snakemake. It does not cover a local job, or a job that Snakemake runs in a
  further process, such as a `run:` rule in a group.
- **Tests:** `tests/reproductions/clients/snakemake_journal_corrupts_restored_database.py`.
