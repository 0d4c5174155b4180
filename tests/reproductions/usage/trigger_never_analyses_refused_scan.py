"""After one refused call, the beamline trigger never analyses that scan, nor the scans SCAN.1 and SCAN.2.

Steps: while another request holds all nodes, the trigger is called for scan 7 and is refused three times. The
    nodes are released. The trigger is then called again for scan 7, and for the new scan 7.1. The control run
    calls it twice for scan 8.
Promise: CLI-12 (the trigger starts one analysis for a scan, even if it fires twice or is restarted) and
    CLI-9.
Expected: on the idle cluster, each scan is analysed once.
Got (0.4.0): the call for scan 7 sends no new request. It prints the three old refusals, which name a request
    that has ended as the holder of all nodes, and exits with 3. The call for scan 7.1 exits with 2, "already
    in use".
Cause: examples/beamline_trigger.py:18-34 counts a replayed refusal as a try and ignores `is_replay`, and line
    21 derives ids that are also valid names of other scans.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    Result,
    get_last_line,
    read_words,
    require_setup,
    run_cli,
    run_reproduction,
    start_cluster,
    wait_until,
)
from usage._helpers import run_trigger


def check_trigger():
    with start_cluster(2) as cluster:
        run_cli(
            *[
                "urgent",
                "request",
                "--id",
                "other",
                "--nodes",
                "2",
                "--deadline",
                "20s",
                "--walltime",
                "5m",
                "--",
                "sleep",
                "300",
            ],
            check=True,
        )
        first_call = run_trigger("7")
        require_setup(first_call.returncode == 3, f"the first call has exit code {first_call.returncode}")
        run_cli("urgent", "release", "other", check=True)
        wait_until(lambda: cluster.count_nodes("free") == 2, "the nodes were free")
        exit_codes = [run_trigger("8").returncode for _ in range(2)]
        require_setup(read_words("analyses.txt") == ["8"], f"the control run has {exit_codes=}")
        calls = {scan: run_trigger(scan) for scan in ("7", "7.1")}
        counts = {scan: read_words("analyses.txt").count(scan) for scan in calls}
        return Result(
            set(counts.values()) == {1},
            "; ".join(
                f"scan {scan} has {counts[scan]} analyses, exit code "
                f"{call.returncode}: {get_last_line(call.stderr)}"
                for scan, call in calls.items()
            ),
        )


run_reproduction(check_trigger)
