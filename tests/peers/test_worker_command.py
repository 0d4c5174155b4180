"""A pilot system without an adapter: workers that take their items from a directory."""

import shlex
import subprocess
import sys

from nodelease.verify.waiting import wait_until

ITEM_COUNT = 40
# The lock on an item ends with its worker, so a killed worker's item is taken again.
WORKER_SCRIPT = """
while :; do
    for item in items/*; do
        (
            flock --nonblock 9 && test ! -e results/${item#*/} || exit
            "$@" 9>&- && echo $((${item#*/} * ${item#*/})) > $item && ln $item results/
        ) 9>> $item
    done
    sleep 0.1
done
"""


def test_workers_survive_reclaims(idle_client, reclaimer, tmp_path):
    (tmp_path / "worker.sh").write_text(WORKER_SCRIPT)
    for name in ("items", "results"):
        (tmp_path / name).mkdir()
    for item in range(ITEM_COUNT):
        (tmp_path / "items" / str(item)).touch()
    worker_command = shlex.join(["sh", "worker.sh", *reclaimer.create_step_command(is_task=False)])
    arguments = ["pilot", "start", "peers", "--nodes", "4", "--worker-command", worker_command]
    with reclaimer.reclaim_repeatedly():
        subprocess.run([sys.executable, "-m", "nodelease", *arguments], check=True)
        wait_until(lambda: len(list(tmp_path.glob("results/*"))) == ITEM_COUNT, 240, "all results")
    total = sum(int(path.read_text()) for path in tmp_path.glob("results/*"))
    assert total == sum(item**2 for item in range(ITEM_COUNT))
