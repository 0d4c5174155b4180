import subprocess
import sys

from nodelease.functions.payload_files import PayloadFiles

ABANDON_FILE = """
import sys, pathlib
from nodelease.functions.payload_files import PayloadFiles
PayloadFiles(pathlib.Path(sys.argv[1]), "queue").write_file(b"abandoned")
"""


def read_payloads(directory):
    return sorted(path.read_bytes() for path in directory.glob("*/[0-9]*"))


def test_only_unneeded_files_of_dead_processes_are_deleted(tmp_path):
    subprocess.run([sys.executable, "-c", ABANDON_FILE, tmp_path], check=True)
    live_files = PayloadFiles(tmp_path, "queue")
    paths = [live_files.write_file(data) for data in (b"first", b"second")]
    PayloadFiles(tmp_path, "other queue").delete_abandoned_files(lambda: False)
    PayloadFiles(tmp_path, "queue").delete_abandoned_files(lambda: True)
    assert read_payloads(tmp_path) == [b"abandoned", b"first", b"second"]
    PayloadFiles(tmp_path, "queue").delete_abandoned_files(lambda: False)
    live_files.delete_file(paths[0])
    assert read_payloads(tmp_path) == [b"second"]
    live_files.delete_file(paths[1])
    assert not list(tmp_path.iterdir())
    assert live_files.write_file(b"third").read_bytes() == b"third"
