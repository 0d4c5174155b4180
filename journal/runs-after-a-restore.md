# Jobs and requests after a restore

**Problem.** A job that waits in a backup may have started since, and may still run on a node that is cut off. A job has no lease
that expires, so nothing bounds that time. In the simulation, a node that was silent for 300 s gave two executions at once.

| Option | Verdict |
| --- | --- |
| Wait until every node has reported, at most for a lease (0.5.0) | A longer silence runs the job twice. A request could not wait near its deadline or beside a reservation, so it had four exceptions. A job that had finished ran again |
| Wait without a limit | One dead node stops the queue, and a finished job still runs again |
| A new state `held`, with a command that releases it | Clients and replicas of 0.5.0 cannot decode the state, and a held request's deadline passes anyway |
| **End them as `failed`, with a reason that says that they may have run** | Chosen. The user, who can check the job's effects, submits it again |

A running job with `--restarts` had the same fault, because the restore ends its grants and that counted as a lost node. It now
ends in the same way. A batch script that already has its nodes is left to Slurm and the script's start file, which permit one start.

Tasks differ: they are repeatable by contract, and their lease bounds the wait.
