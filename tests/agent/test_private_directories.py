"""A command that succeeds has neither lost nor misread a file of the machine's temporary directories."""

import asyncio
import os
import pickle
import pwd
import subprocess
import sys
import uuid
from pathlib import Path

import pytest

from nodelease import Client, Executor
from nodelease.local.state_directory import delete_paths
from nodelease.result_directories import STAGING_VARIABLE
from tests.agent.harness import open_site
from tests.agent.test_containment import IS_ROOT, with_agent
from tests.agent.test_namespaces import DIRECTORIES, run_script


@pytest.fixture
def path():
    """Return a new path in the machine's /tmp. Every entry with that prefix is deleted afterwards."""
    path = Path("/tmp", f"nodelease-test-{uuid.uuid4().hex}")
    yield path
    for entry in path.parent.glob(f"{path.name}*"):
        entry.unlink() if entry.is_symlink() else delete_paths([entry])


def create_directory(path):
    (path := Path(path)).mkdir()
    path.chmod(0o777)
    return path


async def run_failing_script(pilot, task_id, script, **options):
    pilot.launch(task_id, script, **options)
    outcome = await pilot.receive_outcome(task_id)
    assert outcome.exit_code != 0
    return outcome.stderr.inline.decode()


@with_agent
async def test_write_to_a_hidden_entry_fails_the_command(site, path):
    pilot = await site.grant_to_pilot(1, user="nobody")
    (site.work_directory / "task.sh").write_text(f"mkdir -p {create_directory(path)}; touch {path}/result")
    assert f"a private '{path}' hid" in await run_failing_script(pilot, 1, ("sh", "task.sh"))
    await run_script(pilot, 2, f"touch {path}-new")

    (site.work_directory / "link").symlink_to(target := create_directory(f"{path}-target"))
    script = 'install -D task.sh "$(readlink link)/result"'
    assert f"a private '{target}' hid" in await run_failing_script(pilot, 3, script)


@with_agent
async def test_new_machine_entry_replaces_a_private_one_and_fails_its_running_writer(site, path):
    pilot = await site.grant_to_pilot(1, user="nobody")
    pilot.launch(
        1, f"mkdir {path}; echo old > {path}/value; touch ready; until [ -e end ]; do sleep .1; done"
    )
    await site.wait_for_files("ready")
    (create_directory(path) / "value").write_text("new")
    assert await run_script(pilot, 2, f"cat {path}/value; touch end") == "new"
    assert (await pilot.receive_outcome(1)).exit_code == 74


requires_root = pytest.mark.skipif(not IS_ROOT, reason="needs a second account")


def run_as_nobody(run_tasks):
    async def run_test():
        async with open_site() as site:
            await site.start_daemon()
            await run_tasks(site, await site.grant_to_pilot(1, user="nobody"))

    asyncio.run(run_test())


@requires_root
@pytest.mark.parametrize(
    ("mode", "subdirectory", "is_lost"),
    [(0o1777, ".", True), (0o755, "a/own", True), (0o711, "a/own", True), (0o755, "a/new", False)],
)
def test_write_below_another_users_directory_fails_if_the_machine_permits_it(
    path, mode, subdirectory, is_lost
):
    async def run_tasks(site, pilot):
        (site.work_directory / "task.sh").write_text(f"install -D /dev/null {path}/{subdirectory}/result")
        pilot.launch(1, ("sh", "task.sh"))
        assert (await pilot.receive_outcome(1)).exit_code == (74 if is_lost else 0)

    (path / "a/own").mkdir(parents=True)
    os.chown(path / "a/own", pwd.getpwnam("nobody").pw_uid, -1)
    (path / "a").chmod(0o755)
    path.chmod(mode)
    run_as_nobody(run_tasks)


@requires_root
@pytest.mark.parametrize("mode", [0o700, 0o755])
def test_staged_directory_is_not_replaced_by_another_users(path, mode):
    async def run_tasks(site, pilot):
        (site.work_directory / "task.sh").write_text(f"mkdir {path}; printf new > {path}/value")
        await run_script(pilot, 1, ("sh", "task.sh"))
        if mode == 0o700:
            assert await run_script(pilot, 2, f"cat {path}/value") == "new"
        else:
            assert "another user's directory" in await run_failing_script(pilot, 2, f"cat {path}/value")

    (create_directory(path) / "value").write_text("old")
    path.chmod(mode)
    run_as_nobody(run_tasks)


@pytest.mark.xfail(reason="the init cannot observe a failed lookup of an entry that no command names")
@with_agent
async def test_script_that_tolerates_a_hidden_input_does_not_succeed_without_it(site, path):
    path.write_text("data")
    (site.work_directory / "task.sh").write_text(f"cat {path} || true")
    pilot = await site.grant_to_pilot(1)
    pilot.launch(1, ("sh", "task.sh"))
    outcome = await pilot.receive_outcome(1)
    assert outcome.exit_code != 0 or (outcome.stdout and outcome.stdout.inline == b"data")


@with_agent
async def test_relative_argument_names_an_entry(site, path):
    pilot = await site.grant_to_pilot(1, user="nobody")
    for task_id, directory in enumerate((create_directory(path), "/tmp", "/"), 1):
        result_path = create_directory(f"{path}-{task_id}") / "result"
        command = ("install", "-D", "/dev/null", os.path.relpath(result_path, directory))
        await run_script(pilot, task_id, command, working_directory=str(directory))
        assert result_path.exists()


@with_agent
async def test_private_working_directory_leaks_nothing_and_fails_a_named_output(site, path):
    pilot = await site.grant_to_pilot(1, user="nobody")
    await run_script(pilot, 1, f"touch {path.name}-scratch", working_directory="/tmp")
    error = await run_failing_script(pilot, 2, ("touch", str(path)), working_directory="/tmp")
    assert "working_directory='/tmp' is private" in error
    assert not list(path.parent.glob(f"{path.name}*"))


@with_agent
async def test_private_result_directory_fails_the_start(site, path):
    environment = {STAGING_VARIABLE: f"{path}/.attempts-p"}
    error = await run_failing_script(await site.grant_to_pilot(1), 1, "true", environment=environment)
    assert f"result_directory='{path}' is in this node's private /tmp" in error


@with_agent
async def test_failed_replacement_of_a_mounted_file_names_the_cause(site, path):
    path.write_text("old")
    pilot = await site.grant_to_pilot(1)
    assert "is a mount point" in await run_failing_script(pilot, 1, ("sed", "-i", "s/old/new/", str(path)))
    assert path.read_text() == "old"


@with_agent
async def test_link_has_its_current_target(site, path):
    pilot = await site.grant_to_pilot(1, user="nobody")
    for task_id in (1, 2):
        (target := Path(f"{path}-{task_id}")).write_text(str(task_id))
        path.unlink(missing_ok=True)
        path.symlink_to(target.name)
        assert await run_script(pilot, task_id, ("cat", str(path))) == str(task_id)


@with_agent
async def test_long_chain_of_links_does_not_end_the_init(site, path):
    for index in range(600):
        os.symlink(f"{path}-{index + 1}", f"{path}-{index}")
    await run_script(await site.grant_to_pilot(1), 1, ("test", "-L", f"{path}-0"))


@with_agent
async def test_suffix_of_another_path_names_no_entry(site, path):
    path.touch()
    pilot = await site.grant_to_pilot(1)
    for task_id, prefix in enumerate(("/scratch/me", "data", "~", "${HOME}", "-I/scratch"), 1):
        assert path.name not in await run_script(pilot, task_id, f": {prefix}{path}; ls /tmp")
    for task_id, prefix in enumerate(("-I", "--input=", "file://", "@", "/bin:"), 10):
        (entry := Path(f"{path}-{task_id}")).touch()
        assert entry.name in await run_script(pilot, task_id, f": {prefix}{entry}; ls /tmp")


def test_pickled_path_of_any_length_names_its_entry():
    from nodelease.agent.containment.named_entries import EntryFinder, list_command_texts
    from nodelease.protocol.message import Command

    for length in range(300):
        command = Command(("worker",), worker_request=b"c" + pickle.dumps(["/tmp/data/" + "x" * length]))
        assert ("/tmp", "data") in EntryFinder(["/tmp"]).find_entries(list_command_texts(command))


@pytest.mark.skipif(not IS_ROOT, reason="needs a root agent")
def test_link_keeps_its_owner_and_a_replaced_shared_path_is_current(path):
    """`fs.protected_symlinks` decides by the link's owner."""

    async def run_test():
        async with open_site() as site:
            with site.config_path.open("a") as file:
                file.write(f'node = {{shared_paths = ["{create_directory(path)}"]}}')
            await site.start_daemon()
            pilot = await site.grant_to_pilot(1, user="nobody")
            os.symlink("/", link := f"{path}-link")
            os.lchown(link, user_id := pwd.getpwnam("daemon").pw_uid, -1)
            assert int(await run_script(pilot, 1, ("stat", "-c", "%u", link))) == user_id
            path.rmdir()
            await run_script(pilot, 2, ("touch", f"{create_directory(path)}/result"))
            assert (path / "result").exists()

    asyncio.run(run_test())


@pytest.mark.parametrize("directories", [list(DIRECTORIES), ["/dev/shm"], []])
def test_tmpdir_is_an_empty_directory_of_the_grant(directories, path):
    async def run_test():
        async with open_site() as site:
            with site.config_path.open("a") as file:
                file.write(f"node = {{private_directories = {directories}}}")
            await site.start_daemon()
            for epoch in (1, 3):
                pilot = await site.grant_to_pilot(epoch, user="nobody")
                script = f'cd "${{TMPDIR:?}}" && ls -A && cp {path} file'
                assert await run_script(pilot, epoch, script) == ""
                await site.revoke(epoch + 1)
            site.process.terminate()
            await asyncio.to_thread(site.process.wait)

    path.touch()
    asyncio.run(run_test())


def test_local_cluster_shows_the_machine_tmp_and_replaces_tmpdir(start_cluster, path, tmp_path, monkeypatch):
    with Client(start_cluster(1, 1, replicas=1).client_config_path) as client:
        monkeypatch.setenv("TMPDIR", "/scratch/ended-job")
        script = ["sh", "-c", f"mktemp && touch {path}"]
        request = client.request_urgent(script, nodes=1, deadline_s=60, walltime_s=60)
        assert client.wait_for_urgent(request.id).state == "succeeded"
    assert path.exists()


def test_step_and_call_reach_a_named_entry_or_fail(start_cluster, path, tmp_path):
    cluster = start_cluster(1, 1, replicas=1, node={"private_directories": list(DIRECTORIES)})
    named_path, hidden_path = create_directory(f"{path}-named"), create_directory(f"{path}-hidden")
    (script_path := tmp_path / "step.sh").write_text(f"install -D /dev/null {hidden_path}/result")
    with Client(cluster.client_config_path) as client:
        request = client.request_urgent(["sleep", "600"], nodes=1, deadline_s=60, walltime_s=600)
        command = [sys.executable, "-m", "nodelease", "urgent", "exec", request.id]
        command += ["--config", cluster.client_config_path, "--"]
        subprocess.run([*command, "install", "-D", "/dev/null", named_path / "result"], check=True)
        assert (named_path / "result").exists()
        step = subprocess.run([*command, "sh", script_path], capture_output=True, text=True, check=False)
        assert step.returncode != 0
        assert f"a private '{hidden_path}' hid" in step.stderr
        client.release_urgent(request.id)

        def write_result(directory):
            directory.mkdir(exist_ok=True)
            (directory / "result").touch()

        client.start_pilot("calls", 1)
        with Executor("calls", cluster.client_config_path) as executor:
            error = executor.submit(write_result, create_directory(path)).exception(60)
        assert (path / "result").exists() if error is None else f"a private '{path}' hid" in str(error)
