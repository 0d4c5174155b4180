"""A Parsl app with an `http:` input cannot be submitted to a `NodeleaseExecutor`. No fault is needed.

Steps: an app reads `File("http://127.0.0.1:PORT/input.txt")` from this script's own server. The control is
    the same app on Parsl's `ThreadPoolExecutor`.
Promise: INT-5. docs/integrations.md names only resource monitoring as unsupported.
Expected: the file's content.
Got (0063adee): `AttributeError: 'NodeleaseExecutor' object has no attribute 'working_dir'`. So does a `zip:`
    output.
Cause: Parsl's staging providers read `executor.working_dir`, which integrations/parsl.py does not define.
Needs: the extra `parsl`.
"""

import http.server
import sys
import threading
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import parsl
from support import Result, require_control, run_reproduction, start_cluster

from nodelease.integrations.parsl import NodeleaseExecutor


def read_input(inputs=()):
    with open(inputs[0].filepath) as file:
        return file.read()


def check_staging(label, url):
    try:
        outcome = parsl.python_app(read_input, executors=[label])(inputs=[parsl.File(url)]).result(30)
    except Exception as error:
        outcome = error
    return Result(outcome == "data", f"the app on executor {label} has {outcome=}")


def check_apps():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        Path("served").mkdir()
        for name in ("control.txt", "input.txt"):
            Path("served", name).write_text("data")
        handler = partial(http.server.SimpleHTTPRequestHandler, directory="served")
        server = http.server.HTTPServer(("127.0.0.1", 0), handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        executors = [parsl.ThreadPoolExecutor(label="threads"), NodeleaseExecutor("tomo")]
        parsl.load(parsl.Config(executors=executors, initialize_logging=False))
        require_control(check_staging("threads", f"http://127.0.0.1:{server.server_port}/control.txt"))
        return check_staging("nodelease", f"http://127.0.0.1:{server.server_port}/input.txt")


run_reproduction(check_apps)
