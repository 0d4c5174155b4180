"""A worker that imports Snakemake once, and forks for each job. functions/worker.py has its protocol.

A request is the arguments of `python -m snakemake`, separated by NUL bytes.
"""

import atexit
import contextlib
import gc
import importlib
import os
import signal
import socket
import sys
import threading

from nodelease.functions.worker import MAX_MESSAGE_BYTES, has_children, parse_variables
from nodelease.integrations.snakemake_job import patch_snakemake
from nodelease.linux import PR_SET_CHILD_SUBREAPER, set_process_option

PRELOADED_MODULES = ("snakemake.scheduling.job_scheduler", "smart_open")  # Snakemake imports them late.
# Their globals may refer to a job's objects, such as a file that the Snakefile has left open.
FINALIZED_PACKAGES = ("__main__", "builtins", "snakemake", "sys")


def fork_for_each_request() -> list[str]:
    """Return a job's arguments in a child process, which then ends like any Python program."""
    connection = socket.socket(fileno=os.dup(0))
    with open(os.devnull, "r+b") as null_file:
        for descriptor in (0, 1, 2):
            os.dup2(null_file.fileno(), descriptor)
    set_process_option(PR_SET_CHILD_SUBREAPER, 1)  # So that `has_children` sees every descendant.
    # The exit of this process would end the job's notice period.
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    gc.freeze()
    while True:
        message, descriptors, _, _ = socket.recv_fds(connection, MAX_MESSAGE_BYTES, 2)
        if not message:
            sys.exit()
        if (pid := os.fork()) == 0:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            connection.close()
            for target, descriptor in enumerate(descriptors, start=1):
                os.dup2(descriptor, target)
        for descriptor in descriptors:
            os.close(descriptor)
        if pid == 0:
            header, _, request = message.partition(b"\n")
            os.environb.update(parse_variables(header))
            if numpy_random := sys.modules.get("numpy.random"):
                numpy_random.seed()  # Unlike `random`, NumPy keeps its generator's state across a fork.
            return os.fsdecode(request).split("\0")
        exit_code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        exit_code = 128 - exit_code if exit_code < 0 else exit_code
        if has_children():
            os._exit(exit_code)  # The node kills what the job left running before it reports the outcome.
        connection.send(bytes([exit_code]))


def unregister_modules(modules: dict[str, object]) -> None:
    """Keep the interpreter's exit from clearing `modules`, which after a fork copies all of their pages."""
    for name in modules:
        sys.modules.pop(name, None)


def main() -> None:
    libraries: dict[str, object] = {}
    libraries[""] = libraries  # The cycle, which `gc.freeze` preserves, keeps them alive through the exit.
    atexit.register(unregister_modules, libraries)  # It runs after the handlers that are registered later.
    cli = importlib.import_module("snakemake.cli")
    cli.get_argument_parser()  # Imports the plugins.
    patch_snakemake()
    for name in PRELOADED_MODULES:
        with contextlib.suppress(ImportError):
            importlib.import_module(name)
    libraries |= {
        name: sys.modules[name] for name in sys.modules if name.split(".")[0] not in FINALIZED_PACKAGES
    }
    sys.argv = ["snakemake", *fork_for_each_request()]
    try:
        cli.main()
    finally:
        for thread in threading.enumerate():
            if isinstance(thread, threading.Timer):  # Snakemake's rate limiter would delay the exit by 1 s.
                thread.cancel()


if __name__ == "__main__":
    main()
