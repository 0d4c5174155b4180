"""A call retries a zip export and closes the archive, and the worker then corrupts it after the call.

Steps: the first attempt of the call's retry loop raises after one entry, and leaves its `ZipFile` open. The
    loop keeps the exception, whose traceback refers to that object. The second attempt writes the same path
    completely and closes it. The call verifies the archive and returns. In the control, no attempt raises.
Promise: INT-1, and docs/integrations.md on files that a call leaves open.
Expected: the archive is intact, as at 0063adee.
Got (3575a27d): the call succeeds, and the second entry is unreadable.
Cause: `_write_zip_directory` (functions/open_files.py) writes the directory of the unreachable `ZipFile` at
    its former offset, which is now inside the complete archive.
"""

import sys
import zipfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, require_setup, run_reproduction, start_cluster

from nodelease import Executor


def write_archive(path, must_raise):
    archive = zipfile.ZipFile(path, "w")
    archive.writestr("first", "a" * 1000)
    if must_raise:
        raise ConnectionError("cannot fetch the second entry")
    archive.writestr("second", "b" * 1000)
    archive.close()


def find_corrupt_entry(path):
    with zipfile.ZipFile(path) as archive:
        return archive.testzip()


def export_with_retries(path, failure_count):
    errors = []
    for attempt in range(3):
        try:
            write_archive(path, attempt < failure_count)
            return find_corrupt_entry(path)
        except ConnectionError as error:
            errors.append(error)
    raise errors[-1]


def run_export(executor, failure_count):
    path = Path(f"rows-{failure_count}.zip").resolve()
    corrupt_entry = executor.submit(export_with_retries, path, failure_count).result(30)
    require_setup(corrupt_entry is None, f"the call itself has found {corrupt_entry=}")
    corrupt_entry = find_corrupt_entry(path)
    return Result(corrupt_entry is None, f"after the successful call, {corrupt_entry=}")


def check_archive():
    with start_cluster(1) as cluster:
        cluster.start_pilot("pilot", 1)
        with Executor("pilot") as executor:
            require_control(run_export(executor, 0))
            return run_export(executor, 1)


run_reproduction(check_archive)
