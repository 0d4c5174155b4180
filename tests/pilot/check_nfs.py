"""Result directories and lease permits on the kernel's NFS server. test_nfs.py runs it in a guest."""

import contextlib
import glob
import os
import subprocess
from pathlib import Path

import pytest

from nodelease.directory_markers import write_site_id
from nodelease.lease_permits import LeasePermits
from nodelease.pilot.dispatch.free_slots import create_launch
from nodelease.pilot.queue.records import Admitted, Ended
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.protocol.attempts import Authority
from nodelease.protocol.tasks import Submission, TaskSpec
from nodelease.results.directories import PARENT_RETRY_DURATION_S, publish_attempt, revalidate_directories
from nodelease.results.publication import PublicationRequest, StagedAttempt
from nodelease.results.publisher import handle_request
from tests.pilot.test_lease_permits import RESTORED_EPOCH, has_permit
from tests.pilot.test_publisher import append_success, append_tasks

pytestmark = pytest.mark.skipif(not os.environ.get("IS_GUEST"), reason="it starts an NFS server")

PARENT_COUNT = 300
# Two clients with default options and separate caches. The writes to the channels replace rpc.mountd.
MOUNT_SCRIPT = r"""
set -eux
busybox ip link set lo up
modprobe -a nfsd nfsv4
mkdir -p /srv/export /srv/node /srv/head
mount -t tmpfs tmpfs /srv/export
mountpoint -q /proc/fs/nfsd || mount -t nfsd nfsd /proc/fs/nfsd
echo "-3 +4" > /proc/fs/nfsd/versions
echo 10 > /proc/fs/nfsd/nfsv4gracetime
echo "tcp 2049" > /proc/fs/nfsd/portlist
echo 8 > /proc/fs/nfsd/threads
expiry=2147483647 flags=$((0x2402)) # fsid, no_subtree_check, insecure
echo "nfsd 127.0.0.1 $expiry local" > /proc/net/rpc/auth.unix.ip/channel
echo "local /srv/export $expiry $flags 65534 65534 0" > /proc/net/rpc/nfsd.export/channel
echo "local 1 \x00000000 $expiry /srv/export" > /proc/net/rpc/nfsd.fh/channel
for name in node head; do
    mount -i -t nfs4 -o vers=4.2,addr=127.0.0.1,clientaddr=127.0.0.1,nosharecache 127.0.0.1:/ /srv/$name
done
"""


@pytest.fixture(scope="module", autouse=True)
def mount_clients():
    subprocess.run(["bash"], input=MOUNT_SCRIPT, text=True, check=True, timeout=300)
    write_site_id([Path("/srv/head")])


def create_permits(queue_id):
    return LeasePermits("/srv/head", queue_id), LeasePermits("/srv/node", queue_id)


def test_cache_of_the_node_hides_no_revocation():
    head, node = create_permits("revoked")
    head.open_generation(1)
    for epoch in range(1, 50):
        assert has_permit(node, "a", epoch) and has_permit(node, "a", epoch)
        head.revoke_permit("a", epoch)
        assert not has_permit(node, "a", epoch) and not has_permit(node, "a", epoch)


@pytest.mark.parametrize("cause", ["restore", "deletion"])
def test_cache_of_the_node_hides_no_end_of_all_permits(cause):
    head, node = create_permits(cause)
    head.open_generation(1)
    assert has_permit(node, "a", 5)
    if cause == "restore":
        head.open_generation(RESTORED_EPOCH)
    else:
        head.delete_permits()
    assert not has_permit(node, "a", 5) and not has_permit(node, "a", 6)


@contextlib.contextmanager
def change_directory_continually(path):
    """As the starts of other attempts do."""
    script = "$| = 1; print 1; for (;;) { mkdir $ARGV[0]; rmdir $ARGV[0]; select undef, undef, undef, 0.002 }"
    with subprocess.Popen(["perl", "-e", script, f"{path}/sibling"], stdout=subprocess.PIPE) as process:
        process.stdout.read(1)
        try:
            yield
        finally:
            process.kill()


@pytest.mark.parametrize("is_revalidated", [False, True])
def test_glob_of_a_dependent_needs_the_revalidation_of_its_launch(is_revalidated):
    queue, suffix = TaskQueue(), f"out{is_revalidated}/.attempts-p"
    task_ids, directory = range(1, PARENT_COUNT + 1), f"/srv/node/out{is_revalidated}"
    for task_id in task_ids:
        append_success(queue, f"/srv/node/{suffix}")
        Path(f"/srv/node/{suffix}/{task_id}.1/rows").touch()
        assert not os.path.lexists(f"{directory}/{task_id}")
    for task_id in task_ids:
        publish_attempt(f"/srv/head/{suffix}", task_id, 1)
        queue.append(Ended(queue.tasks[task_id].history[-1].outcome))
    append_tasks(queue, Submission(key="k", tasks=[TaskSpec(command=("true",), after=tuple(task_ids))]))
    queue.append(Admitted(PARENT_COUNT + 1))
    launch = create_launch(Authority(1, b"", 1, 1), queue.tasks[PARENT_COUNT + 1], queue, "node", "p-a")
    with change_directory_continually(f"/srv/node/{suffix}"):
        directories = launch.stale_directories if is_revalidated else [directory]
        assert revalidate_directories(directories, PARENT_RETRY_DURATION_S)
        row_count = len(glob.glob(f"{directory}/*/rows"))
    print(f"{is_revalidated=} {row_count=}")
    assert (row_count == PARENT_COUNT) == is_revalidated


def test_glob_finds_every_result_that_the_publisher_has_linked():
    attempts = [StagedAttempt("/srv/head/linked/.attempts-p", id, 1) for id in range(1, PARENT_COUNT + 1)]
    for attempt in attempts:
        os.makedirs(directory := f"/srv/node/linked/.attempts-p/{attempt.task_id}.1/parts")
        Path(directory, "rows").touch()
    assert len(handle_request(PublicationRequest(attempts, queue_id="p-a")).settled_task_ids) == PARENT_COUNT
    with change_directory_continually("/srv/node/linked/.attempts-p"):
        assert len(glob.glob("/srv/node/linked/*/parts/rows")) == PARENT_COUNT
    assert len(glob.glob("/srv/node/linked/.attempts-p/*.1/parts/rows")) == PARENT_COUNT
    assert len(os.listdir("/srv/head/linked/.attempts-p")) == PARENT_COUNT
