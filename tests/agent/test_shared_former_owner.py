"""A holder's record of the former owner, on the shared file system."""

import threading

from nodelease.agent.effects import RunHooks
from nodelease.agent.site import former_owner
from nodelease.agent.site.former_owner import SharedFormerOwnerFile
from nodelease.files import write_private_file
from nodelease.verify.waiting import wait_until


def test_hung_write_blocks_no_grant_and_the_next_holder_reads_the_latest_owner(tmp_path, monkeypatch):
    is_mounted = threading.Event()

    def write_after_outage(path, data):
        assert threading.current_thread() is not threading.main_thread()
        is_mounted.wait()
        write_private_file(path, data)

    monkeypatch.setattr(former_owner, "write_private_file", write_after_outage)
    file, latest = SharedFormerOwnerFile(path := tmp_path / "n1.former-owner"), RunHooks("job:b", "bob")
    for request in (RunHooks("pilot:a", "ana"), RunHooks(), latest):
        file.save_request(request)
    assert file.request == latest
    is_mounted.set()
    wait_until(lambda: path.exists() and SharedFormerOwnerFile(path).request == latest, 60, "the write")
    file.save_request(RunHooks())
    wait_until(lambda: not path.exists(), 60, "the deletion")
