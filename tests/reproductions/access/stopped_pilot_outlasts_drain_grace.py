"""`node drain --grace` does not apply to the nodes of a pilot that its user has stopped with a long notice.

Steps: a user starts a pilot with `--notice 2h --signal USR1`, runs a task that handles USR1 and carries on,
    and stops the pilot. The administrator then drains the task's node with `--grace 2s`. The control omits
    the stop.
Promise: NODE-15. `node drain` takes nodes out of service after its grace.
Expected: the node is `drained` within 20 s.
Got (0.4.0): it stayed `draining`, and the task ran on.
Cause: scheduler/owners/pilots.py:189 fences the node with the user's `notice_s`, which no policy limits.
    scheduler/planning/reclaims.py:30-33 applies the grace only to nodes that a pilot still owns.
"""

import time

from _helpers import BEN, run_isolated_reproduction, start_site
from support import Result, poll_until, require_control, wait_until

COMMAND = ["sh", "-c", "trap 'echo checkpoint' USR1; while true; do sleep 1; done"]
TIMEOUT_S = 20


def check_drain(site, client, pilot, is_stopped):
    client.start_pilot(pilot, 1, notice_s="2h", signal_number=10)
    client.submit_tasks(pilot, [COMMAND])
    wait_until(lambda: client.get_task(pilot, 1).state == "running", "the task ran")
    node = client.get_task(pilot, 1).node
    time.sleep(1)
    if is_stopped:
        client.stop_pilot(pilot)
    site.admin.drain_nodes([node], grace_s=2)
    is_drained = poll_until(lambda: site.admin.get_node(node).state == "drained", TIMEOUT_S)
    return Result(
        is_drained,
        f"{TIMEOUT_S} s after a drain with grace_s=2, the node is {site.admin.get_node(node).state} and the "
        f"task is {client.get_task(pilot, 1).state}",
    )


def check_drain_grace():
    with start_site(3) as site:
        ben = site.create_client(BEN)
        require_control(check_drain(site, ben, "control", is_stopped=False))
        return check_drain(site, ben, "tomo", is_stopped=True)


run_isolated_reproduction(check_drain_grace)
