"""`nodelease node drain` of a node of the pool is forgotten when its holder ends, and tasks run there again.

Steps: a pool of 2 nodes whose holders have a time limit of 1 minute (4 hours by default). An administrator
    drains n1, and `node list` shows it as `drained`. A pilot then runs short tasks for 90 s, which record
    their hosts. Nobody resumes the node, and there is no fault. In the control run the holders outlast the
    run.
Promise: NODE-15, "`node drain` takes nodes out of service after its grace, and `node resume` returns them".
Expected: no task runs on n1.
Got (0.4.0): when the holder has reached its time limit, n1 gets a new one, is `owned`, and runs tasks.
Cause: scheduler/batch_pool/decommissions.py:37 overwrites the administrator's `Drain` with a `Decommission`,
    which scheduler/nodes.py:69,83 deletes with the holder. The same lines delete a faulty node's exclusion
    (TASK-12).
"""

from _helpers import read_lines, run_slurm_reproduction, start_site
from support import Result, poll_until, require_control, require_setup, run_cli, wait_until


def count_tasks_on_drained_node(holder_time_limit_s):
    with start_site(2, min_nodes=2, holder_time_limit_s=holder_time_limit_s) as site:
        site.wait_for_free_nodes(2)
        run_cli("node", "drain", "n1", "--reason", "memory errors", check=True)
        wait_until(lambda: site.list_node_names("drained") == ["n1"], "n1 was drained")
        run_cli("pilot", "start", "work", "--nodes", 1, "--max-nodes", 2, "--wait", check=True)
        task = ("sh", "-c", "hostname >> task_hosts; sleep 1")
        run_cli("task", "submit", "--pilot", "work", "--array", "1-1000", "--", *task, check=True)
        poll_until(lambda: "n1" in read_lines("task_hosts"), 90)
        require_setup("n2" in read_lines("task_hosts"), "no task ran on n2")
        task_count = read_lines("task_hosts").count("n1")
        states = {node.name: node.state for node in site.client.list_nodes()}
        return Result(task_count == 0, f"the drained node n1 ran {task_count=}, with {states=}")


def check_drain():
    require_control(count_tasks_on_drained_node(holder_time_limit_s=3600))
    return count_tasks_on_drained_node(holder_time_limit_s=60)


run_slurm_reproduction(check_drain)
