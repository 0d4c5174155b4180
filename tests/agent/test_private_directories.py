"""A directory is wholly private to a grant, or wholly the machine's."""

import asyncio
import contextlib
import os
import pwd
import uuid
from pathlib import Path

import pytest

from nodelease import Client, Executor, InvalidInputError, NodeleaseError, TaskSpec
from nodelease.agent.containment.private_paths import PrivatePaths
from nodelease.config import load_site_config
from nodelease.directory_markers import SITE_ID_NAME
from nodelease.local.cluster import LocalCluster
from nodelease.local.state_directory import delete_paths
from nodelease.results.directories import STAGING_VARIABLE
from tests.agent.harness import TIMEOUT_S, open_site
from tests.agent.test_containment import IS_ROOT, with_agent
from tests.agent.test_namespaces import DIRECTORIES, run_script
from tests.program_check import extend_program_check


@pytest.fixture
def path(request):
    """Return a new path in the machine's /tmp. Every entry with that prefix is deleted afterwards."""
    path = Path(getattr(request, "param", "/tmp"), f"nodelease-test-{uuid.uuid4().hex}")
    yield path
    for entry in path.parent.glob(f"{path.name}*"):
        entry.unlink() if entry.is_symlink() else delete_paths([entry])


def create_directory(path):
    (path := Path(path)).mkdir()
    path.chmod(0o777)
    return path


@contextlib.asynccontextmanager
async def open_configured_site(setting, paths):
    async with open_site() as site:
        with site.config_path.open("a") as file:
            file.write(f"node = {{{setting} = {list(map(str, paths))}}}")
        await site.start_daemon()
        yield site


@pytest.mark.parametrize(
    ("directory", "is_private"),
    [
        *((each, True) for each in ("/tmp", "/tmp/", "//tmp/a", "/home/../tmp/a/b", "/tmp/shared2")),
        *((each, False) for each in ("/", "/tmp2", "/scratch/tmp", "/tmp/..", "/tmp/shared/a", "/dev/shm/a")),
    ],
)
def test_private_paths(directory, is_private):
    paths = PrivatePaths.create(["/tmp", "/dev/shm"], ["/tmp/shared/socket", "/dev/shm/"])
    assert (paths.explain_private_path("working_directory", directory) is not None) == is_private


@pytest.mark.parametrize("path", DIRECTORIES, indirect=True)
@with_agent
async def test_nothing_that_a_command_names_makes_the_machines_entry_visible(site, path):
    (create_directory(path) / "value").write_text("machine")
    (site.work_directory / "link").symlink_to(path)
    pilot = await site.grant_to_pilot(1)
    for task_id, name in enumerate((path, os.path.relpath(path, site.work_directory), "link"), 1):
        pilot.launch(task_id, f"cat {name}/value", environment={"INPUT": str(path)})
        assert b"No such file" in (await pilot.receive_outcome(task_id)).stderr.inline

    await run_script(pilot, 4, f"mkdir {path} && printf staged > {path}/value")
    await run_script(pilot, 5, f"sed -i s/staged/edited/ {path}/value")
    assert await run_script(pilot, 6, f"cat {path}/value") == "edited"
    await run_script(pilot, 7, f"rm -r {path}")
    assert (path / "value").read_text() == "machine"


@pytest.mark.parametrize("path", DIRECTORIES, indirect=True)
@with_agent
async def test_argument_is_refused_if_the_machine_has_its_entry(site, path):
    pilot = await site.grant_to_pilot(1)
    arguments = [str(path), f"{path}/new/file", f"--output={path}/a b", f"of={path}/a"]
    arguments.append(os.path.relpath(path, site.work_directory))
    await run_script(pilot, 1, ("true", *arguments))
    create_directory(path)
    await run_script(pilot, 2, ("true", str(path.parent), f"{path}2", f"cat {path}", f"a={path}/b; true"))
    for task_id, argument in enumerate(arguments, 3):
        pilot.launch(task_id, ("true", "first", argument))
        outcome = await pilot.receive_outcome(task_id)
        assert (outcome.exit_code, outcome.node_error) == (127, "")
        assert f"argument={argument!r} is in this node's private" in outcome.stderr.inline.decode()


@with_agent
async def test_private_working_or_result_directory_is_refused(site, path):
    pilot, script = await site.grant_to_pilot(1), f"touch {site.work_directory}/started"
    (link := site.work_directory / "scratch").symlink_to("/tmp")
    cases = [
        (f"working_directory='{link}'", {"working_directory": str(link)}),
        (f"result_directory='{link}/a'", {"environment": {STAGING_VARIABLE: f"{link}/a/.attempts-p"}}),
        ("working_directory='/tmp'", {"working_directory": "/tmp"}),
        (f"working_directory='{create_directory(path)}'", {"working_directory": str(path)}),
        (f"result_directory='{path}'", {"environment": {STAGING_VARIABLE: f"{path}/.attempts-p"}}),
    ]
    for task_id, (expected_subject, options) in enumerate(cases, 1):
        pilot.launch(task_id, script, **options)
        outcome = await pilot.receive_outcome(task_id)
        assert (outcome.exit_code, outcome.node_error, outcome.is_directory_missing) == (127, "", False)
        assert f"{expected_subject} is in this node's private /tmp" in outcome.stderr.inline.decode()
    assert not (site.work_directory / "started").exists()


@with_agent
async def test_init_lists_no_private_directory(site):
    """With many files, a listing would delay the outcomes past a reclaim, and finished tasks would repeat."""
    pilot, paths = await site.grant_to_pilot(1), " ".join(DIRECTORIES)
    await run_script(pilot, 1, f"touch -a -d @1 {paths}")
    await run_script(pilot, 2, "true")
    assert (await run_script(pilot, 3, f"stat -c %X {paths}")).split() == ["1"] * len(DIRECTORIES)


def test_shared_path_is_the_machines_current_entry(path):
    async def run_test():
        async with open_configured_site("shared_paths", [path]) as site:
            pilot = await site.grant_to_pilot(1, user="nobody" if IS_ROOT else site.agent_user)
            await run_script(pilot, 1, f"test ! -e {path}")
            for task_id in (2, 3):  # It is created during the grant, and then replaced.
                delete_paths([path])
                await run_script(
                    pilot, task_id, "touch result", working_directory=str(create_directory(path))
                )
                assert (path / "result").exists()
            await site.revoke(2)
            site.process.terminate()  # The agent deletes the private directories before it exits.
            await asyncio.to_thread(site.process.wait)
            assert (path / "result").exists()

    asyncio.run(run_test())


@pytest.mark.skipif(not IS_ROOT, reason="needs a root agent")
def test_shared_link_keeps_its_owner_and_has_its_current_target(path):
    """`fs.protected_symlinks` decides by the link's owner."""

    async def run_test():
        async with open_configured_site("shared_paths", [path]) as site:
            pilot = await site.grant_to_pilot(1, user="nobody")
            for task_id, target in enumerate(("/usr", "/etc"), 1):
                path.unlink(missing_ok=True)
                path.symlink_to(target)
                os.lchown(path, user_id := pwd.getpwnam("daemon").pw_uid, -1)
                output = await run_script(pilot, task_id, f"stat -c %u {path}; readlink {path}")
                assert output.split() == [str(user_id), target]

    asyncio.run(run_test())


def test_long_chain_of_links_in_a_shared_path_disables_no_node(path):
    async def run_test():
        async with open_configured_site("shared_paths", [f"{path}-0"]) as site:
            await run_script(await site.grant_to_pilot(1), 1, ("test", "-L", f"{path}-0"))

    for index in range(600):
        os.symlink(f"{path}-{index + 1}", f"{path}-{index}")
    asyncio.run(run_test())


@pytest.mark.parametrize("directories", [list(DIRECTORIES), ["/dev/shm"], []])
def test_tmpdir_is_an_empty_directory_of_the_grant(directories):
    async def run_test():
        async with open_configured_site("private_directories", directories) as site:
            for epoch in (1, 3):
                pilot = await site.grant_to_pilot(epoch, user="nobody")
                assert await run_script(pilot, epoch, 'cd "${TMPDIR:?}" && ls -A && touch file') == ""
                await site.revoke(epoch + 1)
            site.process.terminate()
            await asyncio.to_thread(site.process.wait)

    asyncio.run(run_test())


@pytest.mark.parametrize("path", ["/dev/shm"], indirect=True)
def test_local_cluster_hides_nothing_and_deletes_its_tmpdir(start_cluster, path, tmp_path, monkeypatch):
    cluster = start_cluster(1, 1, replicas=1)
    paths = " ".join(f"{directory}/{path.name}" for directory in DIRECTORIES)
    (script_path := tmp_path / "script.sh").write_text(f"cat {paths} && rm {paths} && mktemp > {path}-result")
    for each in paths.split():
        Path(each).touch()
    monkeypatch.setenv("TMPDIR", "/scratch/ended-job")
    with Client(cluster.client_config_path) as client:
        client.start_pilot("tomo", 1)
        client.submit_tasks("tomo", [TaskSpec(command=("sh", str(script_path)))], working_directory="/tmp")
        assert client.wait_for_tasks("tomo", timeout_s=TIMEOUT_S).counts["succeeded"] == 1
    temporary_path = Path(Path(f"{path}-result").read_text().strip())
    assert temporary_path.exists() and len(str(temporary_path.parent)) < 64  # A socket's limit is 107.
    cluster.stop()
    assert not any(map(os.path.lexists, [*paths.split(), "/".join(str(temporary_path).split("/")[:3])]))


@pytest.mark.parametrize("is_upgraded", [True, False])
def test_local_cluster_drops_only_the_private_directory_of_its_former_release(start_cluster, is_upgraded):
    """Release 0.5.0 has written this setting into every site.toml, and no site id."""
    cluster = start_cluster(1, 1, replicas=1, node={"private_directories": ["/dev/shm"]})
    cluster.stop()
    for marker_path in cluster.state_directory.glob(f"*/{SITE_ID_NAME}") if is_upgraded else ():
        marker_path.unlink()
    with LocalCluster.create(cluster.state_directory):
        directories = load_site_config(cluster.site_config_path).node.private_directories
    assert list(directories) == ([] if is_upgraded else ["/dev/shm"])


def test_site_refuses_private_directories_through_each_interface(start_cluster, path, tmp_path):
    with extend_program_check(tmp_path):
        cluster = start_cluster(1, 1, replicas=1, node={"private_directories": list(DIRECTORIES)})
    error_text = f"_directory='{create_directory(path)}' is in this node's private /tmp"
    with Client(cluster.client_config_path) as client:
        client.start_pilot("tomo", 1)
        client.submit_tasks(
            "tomo", [TaskSpec(command=("true",))], working_directory=tmp_path, result_directory=path
        )
        assert client.wait_for_tasks("tomo", timeout_s=TIMEOUT_S).counts["failed"] == 1
        assert f"result{error_text}" in client.read_task_logs("tomo", 1, stream="stderr").decode()
        (link := tmp_path / "scratch").symlink_to(path)
        for directory in (path, link):
            with pytest.raises(InvalidInputError, match=f"'{directory}' is in .* /tmp.*no task was killed"):
                client.request_urgent(
                    ["true"], nodes=1, deadline_s=60, walltime_s=60, working_directory=directory
                )
        with pytest.raises(InvalidInputError, match=f"argument='{path}/a' is in .* /tmp.*no task was killed"):
            client.request_urgent(
                ["touch", f"{path}/a"], nodes=1, deadline_s=60, walltime_s=60, working_directory=tmp_path
            )
        (path / "job.sh").write_text("#!/bin/sh\n#SBATCH -t 1\n")  # Only the client reads it.
        request = client.request_urgent(
            [f"{path}/job.sh"], is_batch_script=True, deadline_s=60, working_directory=tmp_path
        )
        assert client.wait_for_urgent(request.id, timeout_s=TIMEOUT_S).state == "succeeded"
    options = {"working_directory": tmp_path, "payload_directory": path}
    with (
        Executor("tomo", cluster.client_config_path, **options) as executor,
        pytest.raises(NodeleaseError, match=f"payload{error_text}"),
    ):
        executor.submit(len, bytes(2**20)).result(TIMEOUT_S)
